// How the active run makes room on the disks for its next save.
#include "cluster/coordinator/jobs/run_job.hpp"
#include "cluster/id_set.hpp"

namespace halo {
namespace {

constexpr Duration room_period = 1s;

}  // namespace

/// Returns whether it has begun a change of the metadata.
bool RunJob::makes_room() {
  if (!disks_.previous_saves_are_in_the_way(run())) return false;
  services_.log("the save before the last is deleted, to make room for the next");
  give_up_previous_saves();
  return true;
}

/// The same while the epoch runs, which forecasts the size of its next save, even of a run's first.
/// An epoch that may need the room saves nothing until that has been judged, and the room is there.
bool RunJob::makes_room(Epoch& epoch) {
  const Duration now = services_.loop.now();
  if (now < next_look_at_room_ || !epoch.reached_step()) return false;
  next_look_at_room_ = now + (epoch.saves().awaits_room() ? tick_period / 2 : room_period);
  if (!epoch.saves().save()) epoch.look_at_disks(membership_);
  const Redundancy redundancy = epoch.saves().redundancy();
  if (!collector_.being_read().empty() &&
      !disks_.takes(2 * epoch.saves().bytes() / redundancy.copies, redundancy))
    collector_.end_unseen_holds();
  if (disks_.earlier_runs_are_in_the_way(epoch.saves().bytes() / redundancy.copies, redundancy)) {
    services_.log("earlier runs give up the save before their last, to make room");
    give_up_previous_saves(/*except_run=*/run().id());
    return true;
  }
  std::erase_if(making_way_, [&](const SaveId& save) {
    return now >= making_way_until_ ||
           !std::ranges::binary_search(replica_index_.stored_states(save.run), save);
  });
  if (!epoch.saves().awaits_room() || !making_way_.empty()) return false;
  // The shards of a save that has failed take the room that this try needs, also those that no node lists.
  const auto has_failed = [&](const SaveId& save) {
    return save.step > epoch.first_step() && save.step >= progress_of(run()) &&
           contains(run().closed_epochs(), save.epoch);
  };
  if (now >= making_way_until_ ||
      (collector_.has_tidied_for(epoch.number()) &&
       std::ranges::none_of(replica_index_.stored_states(run().id()), has_failed)))
    epoch.has_room(membership_);
  return false;
}

void RunJob::give_up_previous_saves(uint64_t except_run) {
  const std::set<uint64_t> runs = disks_.runs_with_previous_saves(except_run);
  for (const RunMetadata& run : registry_.metadata().runs()) {
    if (runs.contains(run.id())) making_way_.insert(*previous_save_of(run));
  }
  making_way_until_ = services_.loop.now() + time_for_deletions;
  registry_.change([&](Metadata& metadata) { drop_previous_saves(metadata, runs); });
}

/// Whether some member still lists a shard of an older save that the run no longer keeps.
bool RunJob::awaits_deletions() {
  std::vector<SaveId> kept = all_saves_of(run());
  std::ranges::sort(kept);
  return std::ranges::any_of(replica_index_.stored_states(run().id()), [&](const SaveId& id) {
    return id.epoch != 0 && id.step < run().last_saved().step() && !std::ranges::binary_search(kept, id);
  });
}

/// On disks that hold only two saves, the next must not begin until the one before the last is gone.
void RunJob::release_after_deletions(Epoch& epoch) {
  const Duration now = services_.loop.now();
  if (!deletion_wait_ || now < deletion_wait_->next_look) return;
  deletion_wait_->next_look = now + tick_period / 2;
  if (now < deletion_wait_->until && awaits_deletions()) return;
  deletion_wait_.reset();
  epoch.release(membership_);
}

}  // namespace halo
