// How the active run lets nodes join and leave while an epoch runs.
#include "cluster/coordinator/jobs/run_job.hpp"

namespace halo {

void RunJob::watch_members(Epoch& epoch) {
  if (end_if_held_up_by_draining_nodes(epoch)) {
    orderly_ = true;
    return;
  }
  if (epoch.reached_step()) launcher_.note_memory(epoch.memory_bytes());
  const RunMetadata& run = this->run();
  if (!resizer_) resizer_.emplace(services_, membership_, launcher_);
  // A newcomer that restores the lost region costs far less than one to which the others hand space over.
  if (may_relaunch_ && !epoch.reached_step() && registry_.idle() && staying_nodes() < run.places() &&
      resizer_->has_newcomer(run, epoch, control_.nodes())) {
    services_.log("epoch {} gives way to one with the nodes that have just come", epoch.number());
    orderly_ = true;
    return control_.end_epoch();
  }
  members_changed_ |= resizer_->advance(run, epoch, control_.nodes());
  collector_.hold_for_heirs(epoch.roster().hand_overs().saves_in_use());
  if (must_halt_for_drain(epoch)) return epoch.halt();
  if (is_held_up_by_slow_node(epoch)) epoch.halt_to_change_nodes();
}

/// One that is on its way out shares its place with the node that has come for it.
uint32_t RunJob::staying_nodes() const {
  return std::ranges::count_if(control_.nodes(), [this](const auto& node) {
    const Member* member = membership_.find(node.first);
    return member && !member->leaving && why_left_out(node.first).empty();
  });
}

void RunJob::note_places(RunMetadata& run) const { run.set_places(std::max(run.places(), staying_nodes())); }

/// To hand its region over would take such a node tens of steps, all at its own pace.
bool RunJob::is_held_up_by_slow_node(const Epoch& epoch) {
  const auto holds_up = [&](const Suspect& suspect) {
    return membership_.suspects().is_sentenced(suspect) && epoch.roster().is_leaving(suspect.name) &&
           membership_.find(suspect.name)->status().agents() != 0;
  };
  return epoch.reached_step() >= last_saved_step(run()) &&
         std::ranges::any_of(membership_.suspects().all(Suspect::processor), holds_up) &&
         epoch.fits_staying_nodes();
}

bool RunJob::is_too_slow_to_coordinate() const {
  const Member* self = membership_.find(services_.name);
  return self && (self->latest.stopped_share() > 0.5 || membership_.own_round_trip_seconds() > 0) &&
         membership_.suspects().is_sentenced({Suspect::processor, services_.name}) &&
         membership_.others_can_lead();
}

/// A node whose time is running out can leave only by way of a save.
bool RunJob::must_halt_for_drain(const Epoch& epoch) {
  const Duration now = services_.loop.now();
  if (now < next_look_at_drains_ || !epoch.reached_step() || epoch.reached_step() < last_saved_step(run()))
    return false;
  next_look_at_drains_ = now + tick_period / 2;
  if (membership_.any_ends_after_save() || is_too_slow_to_coordinate()) return true;
  const auto must_go = [&](const auto& entry) {
    const auto& [name, member] = entry;
    if (!member.leaving) return false;
    const bool steps = control_.nodes().contains(name);
    const bool is_due = resizer_->departures().needs_save(member, epoch);
    if (!is_due || !steps || epoch.memory_bytes() <= comfortable_fill * room_bytes_of(membership_))
      return is_due;
    // The node steps on, since its machine may stay after all.
    if (member.last_call && now >= member.last_call && member.last_call > saved_at_) owes_save_ = true;
    return false;
  };
  return std::ranges::any_of(membership_.members(), must_go) && launcher_.worker_set(run()).lack.empty();
}

/// A stop is served first, and so is a node that ends after a save.
bool RunJob::is_to_resign() const {
  return resizer_ && resizer_->departures().is_to_resign() && !is_stopping() &&
         !membership_.any_ends_after_save();
}

bool RunJob::saves_to_resign(const Epoch& epoch) const {
  const SaveTracker::Save* save = epoch.saves().save();
  const uint64_t announced =
      save && save->kind == SaveKind::announced ? save->step : epoch.saves().announced_step();
  return is_to_resign() && epoch.roster().hand_overs().all().empty() &&
         announced < epoch.roster().topology()->first_step();
}

bool RunJob::needs(const Member& member) const {
  if (!registry_.active_run()) return false;
  return step() ? control_.nodes().contains(member.name())
                : epoch() || waiting_.empty() || needs_memory_of(member);
}

bool RunJob::needs_memory_of(const Member& draining_node) const {
  const RunMetadata* run = registry_.active_run();
  if (!run || !draining_node.is_draining) return false;
  if (step()) return epoch()->lacks_room_to_vacate() && control_.nodes().contains(draining_node.name());
  return !waiting_.empty() && launcher_.needs_draining_nodes(*run);
}

Reconciler::Pace RunJob::pace_of_repairs() const {
  if (step()) return Reconciler::Pace::gentle;
  const bool starting = registry_.active_run() && (epoch() || waiting_.empty());
  return starting ? Reconciler::Pace::only_lacking : Reconciler::Pace::hurried;
}

bool RunJob::is_in_own_setup() const {
  const RunMetadata* run = registry_.active_run();
  return run && services_.models.loading_run() == run->id();
}

bool RunJob::is_at_rest() const {
  const RunMetadata* run = registry_.active_run();
  if (epoch()) return registry_.idle() && is_to_resign() && resizer_->departures().are_adoptable(*epoch());
  return registry_.idle() && (!run || !run->stepping() || launcher_.lacks_nodes() || is_in_own_setup());
}

}  // namespace halo
