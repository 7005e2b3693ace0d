#include "cluster/coordinator/history/announcer.hpp"

#include <numeric>

#include "cluster/coordinator/epochs/deaths.hpp"
#include "cluster/coordinator/history/outline.hpp"
#include "cluster/costs.hpp"

namespace halo {
namespace {

/// Listing a log segment takes about half of this.
constexpr size_t least_log_segment_bytes = 256;
/// Recoveries with no save between them are not listed for ever.
constexpr int most_rollbacks_in_a_row = 100;
constexpr Duration pause_before_storing_again = 2s;

/// Of all runs but the latest.
size_t earlier_history_bytes(const Metadata& metadata) {
  size_t bytes = 0;
  for (int run = 0; run + 1 < metadata.runs_size(); ++run) {
    for (const RunEvent& event : metadata.runs(run).history().recent()) bytes += event.ByteSizeLong();
  }
  return bytes;
}

}  // namespace

Announcer::Announcer(const Services& services, ReplicaIndex& replica_index, const Metadata& metadata,
                     StoredState state, bool is_last, ReplicasPtr replicas, Redundancy redundancy,
                     std::function<void()> changed)
    : services_(services),
      index_(replica_index),
      replicas_(std::move(replicas)),
      redundancy_(std::move(redundancy)),
      changed_(std::move(changed)),
      state_(std::move(state)),
      has_lost_copies_(!state_.manifest.shards.empty() && !state_.copies.meets(redundancy_)) {
  SavedStep& saved = *event_.mutable_saved() = std::move(state_.pages.told);
  saved.set_step(step());
  saved.set_agents(state_.agents);
  saved.set_digest(state_.manifest.digest.hex());
  // A state with nothing in it has no shards.
  const CopyCount of_nothing{redundancy_.copies, redundancy_.share_machines ? 1 : redundancy_.copies};
  tell(state_.manifest.shards.empty() ? least_of(of_nothing, room_on(*replicas_)) : state_.copies);

  const RunMetadata& run = *find_run(metadata);
  RunMetadata with_step = run;
  add_step(with_step, /*keeps_previous=*/true);
  manifest_writer_.emplace(services, replica_index, state_.manifest, state_.ownership, replicas_, redundancy_,
                           changed_, std::move(with_step));
  const size_t bytes = recent_history(run).size();
  // A log segment with no step in it could not be recomputed.
  const bool shares_room =
      is_last && bytes >= least_log_segment_bytes && step() > run.definition().first_step();
  if (bytes + (shares_room ? earlier_history_bytes(metadata) : 0) <= max_recent_history_bytes) return;
  store_history(run);
}

void Announcer::tell(const CopyCount& count) {
  state_.copies = count;
  event_.mutable_saved()->set_copies(count.told_copies());
  event_.mutable_saved()->set_machines(count.places());
  event_.mutable_saved()->set_storage(static_cast<Storage>(count.medium()));
}

Bytes Announcer::recent_history(const RunMetadata& run) const {
  RunEvents log_segment;
  *log_segment.mutable_events() = run.history().recent();
  *log_segment.add_events() = event_;
  return bytes_of(log_segment.SerializeAsString());
}

void Announcer::store_history(const RunMetadata& run) {
  writer_.emplace(services_, index_, run.history(),
                  LogSegmentWriter::Order{state_.manifest.id, recent_history(run), replicas_, redundancy_},
                  changed_);
}

bool Announcer::has_disks(const Membership& membership, const RunMetadata& run) {
  if (!failure().empty()) return true;
  const uint32_t needed = disks_needed(run);
  if (!of_state_) of_state_ = least_of(state_.copies, manifest_writer_->copies());
  if (of_state_->disks < needed || has_lost_copies_) {
    const CopyCount present = index_.count(state_.manifest.id);
    if (present.disks < needed || !present.meets(redundancy_)) return false;
    of_state_ = present;
    has_lost_copies_ = false;
  }
  if (!writer_ || writer_->result().value().copies.disks >= needed) return true;
  if (services_.loop.now() < next_try_) return false;
  // The disks may be those of nodes that the epoch has left out, or that have joined since.
  next_try_ = services_.loop.now() + pause_before_storing_again;
  replicas_ = membership.replicas();
  redundancy_.used_pairs.reset();
  store_history(run);
  return false;
}

void Announcer::count_in(const CopyCount& other_files, const RunMetadata& run) {
  if (!failure().empty()) return;
  CopyCount all = least_of(of_state_.value(), other_files);
  if (writer_) all = least_of(all, writer_->result().value().copies);
  of_state_ = all;
  const auto claim = [](const CopyCount& count) {
    return std::tuple(count.told_copies(), count.places(), count.medium());
  };
  if (claim(all) == claim(state_.copies)) return;
  tell(all);
  if (writer_) store_history(run);
}

std::string Announcer::failure() const {
  if (const std::string& failure = manifest_writer_->failure().value(); !failure.empty())
    return "the manifest was not stored: " + failure;
  const std::string failure = writer_ ? writer_->result().value().failure : "";
  return failure.empty() ? "" : "the history was not stored: " + failure;
}

void Announcer::apply(RunMetadata& run, bool keeps_previous) const {
  add_step(run, keeps_previous);
  run.set_last_manifest(manifest_writer_->blob());
  if (!writer_) return;
  const LogSegmentWriter::Result& written = writer_->result().value();
  list_log_segment(run, written.blob, written.plain_bytes, written.merged, step());
}

void Announcer::add_step(RunMetadata& run, bool keeps_previous) const {
  run.clear_previous_save();
  std::vector<SaveId> saves = saves_of(run);
  auto& safer = *run.mutable_safer_steps();
  const std::optional<SaveId> last = last_save_of(run);
  if (last) {
    // It may have got more copies since it was announced.
    const uint32_t told = told_places(run.last_saved());
    safer[last->step] = std::max(std::min(told, redundancy_.copies), index_.count(*last).safety(redundancy_));
  }
  std::erase_if(saves, [&](const SaveId& save) {
    if (!safer.contains(save.step)) return false;
    const bool is_kept = keeps(run.definition(), save.step);
    if (!is_kept && safer.at(save.step) > state_.copies.safety(redundancy_)) return false;
    safer.erase(save.step);
    if (!is_kept && keeps_previous && save == last) set_previous_save(run, save);
    return !is_kept;
  });
  saves.push_back(state_.manifest.id);
  set_saves(run, saves);

  *run.mutable_history()->add_recent() = event_;
  *run.mutable_last_saved() = event_.saved();
  run.mutable_last_saved()->clear_ledger();
  const auto& memory_bytes = state_.ownership.memory_bytes();
  run.set_saved_memory_bytes(std::reduce(memory_bytes.begin(), memory_bytes.end()));
  add_costs(*run.mutable_costs(), state_.pages.costs);
  run.clear_unexplained_faults();
  excuse_deaths(run, state_.manifest.id.epoch - 1, step());
  if (state_.ends_run) end_at(*run.mutable_definition(), step());
}

void announce_rollback(RunMetadata& run, uint64_t from_step, const std::string& reason) {
  if (rollbacks_in_a_row(run.history()) >= most_rollbacks_in_a_row) return;
  Rollback& rollback = *run.mutable_history()->add_recent()->mutable_recovery();
  rollback.set_from_step(from_step);
  rollback.set_reason(fit_for_metadata(reason));
}

}  // namespace halo
