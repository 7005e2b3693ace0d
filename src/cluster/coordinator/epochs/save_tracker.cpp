#include "cluster/coordinator/epochs/save_tracker.hpp"

#include <map>
#include <set>

#include "cluster/history_size.hpp"

namespace halo {
namespace {

/// On tight disks a part is cut into so many shards, which two, three or six disks can share evenly. A shard
/// has whole chunks, so a smaller one than this would miss its share by too much.
constexpr uint64_t most_shards_by_room = 6, least_shard_bytes_by_room = uint64_t{2} << 20;
constexpr double most_seconds_to_copy_rows = 4;
constexpr Duration least_pause_after_drop = std::chrono::seconds(4),
                   longest_pause_after_drop = std::chrono::minutes(1);

uint64_t room_for_copies_on(const Replica& replica) {
  const uint64_t reserve_bytes = CheckpointSettings().reserve_bytes;
  return replica.leaving ? 0 : replica.free_bytes - std::min(replica.free_bytes, reserve_bytes);
}

/// No two copies of a shard may be in one such place.
std::string_view failure_unit_of(const Replica& replica, bool shares_machines) {
  return shares_machines ? replica.name : replica.machine;
}

}  // namespace

SaveTracker::SaveTracker(const RunMetadata& run, uint64_t epoch, const Launch& launch, const Roster& roster,
                         uint64_t most_steps_between)
    : roster_(roster),
      run_(run.id()),
      epoch_(epoch),
      most_steps_between_(most_steps_between),
      shares_machines_(launch.redundancy.share_machines),
      names_interval_(run.definition().has_save_every()),
      cost_(launch.capacities, roster.topology()->copies(), roster.topology()->is_on_one_machine()),
      schedule_(run.definition(), launch.opening.announced_step,
                FaultRate::of(run, launch.opening.pages.costs), launch.share_of_forecast),
      stored_step_(launch.opening.step),
      tried_step_(stored_step_),
      announced_step_(launch.opening.announced_step),
      torn_off_step_(std::max(launch.opening.step, launch.opening.announced_step) -
                     launch.opening.pages.told.ledger_size()),
      replicas_(launch.replicas),
      last_shards_(launch.last_saved),
      measured_bytes_(std::max(launch.checkpoint_bytes, Manifest{.shards = launch.last_saved}.bytes())),
      awaits_room_(launch.awaits_room),
      places_by_room_(launch.places_by_room),
      stores_checkpoints_(launch.stores_checkpoints),
      records_from_(launch.records_from) {
  if (launch.source) cost_.set_restored_bytes(launch.source->bytes());
  if (launch.adoption) take_over(*launch.adoption);
}

void SaveTracker::take_over(const Adoption& adoption) {
  const wire::Agenda& agenda = adoption.agenda();
  schedule_.backdate(adoption.since_save);
  if (adoption.has_save) expect(agenda.save(), agenda.save().epoch());
  records_from_ = agenda.has_records_from() ? std::optional(agenda.records_from()) : std::nullopt;
  segment_epoch_ = agenda.segment_epoch();
  lost_nodes_.assign(agenda.lost_nodes().begin(), agenda.lost_nodes().end());
  lost_epoch_ = agenda.lost_epoch();
}

/// A lost node may be back under its name, with an empty disk. A copy that it does have is in its inventory.
void SaveTracker::forget_lost_copies(Manifest& part) const {
  if (part.id.epoch > lost_epoch_) return;
  for (Shard& shard : part.shards) {
    for (const std::string& lost : lost_nodes_) std::erase(shard.replicas, lost);
  }
}

Redundancy SaveTracker::redundancy() const {
  return {(save_ ? save_->topology : roster_.topology())->copies(), shares_machines_};
}

uint64_t SaveTracker::bytes() const {
  return static_cast<uint64_t>(cost_.bytes() * roster_.topology()->copies());
}

uint64_t SaveTracker::disk_room_bytes() const {
  uint64_t room = 0;
  for (const Replica& replica : *replicas_) room += room_for_copies_on(replica);
  return room;
}

/// The forecast can be several times too low. By it alone, disks with room for one more state would get a
/// checkpoint, and the next announced step would fail for that at every try.
uint64_t SaveTracker::likely_bytes() const {
  return std::max(bytes(), measured_bytes_ * roster_.topology()->copies());
}

bool SaveTracker::has_ample_room() const { return disk_room_bytes() >= 4 * likely_bytes(); }

/// If nodes choose their own replicas, a disk takes a copy of its own part and about as much for each further
/// copy. With room for three saves the one before the last is kept, and it matters more that the two share no
/// pair of machines.
bool SaveTracker::may_fill_a_disk(double largest_share) const {
  constexpr double margin = 1.5;
  const uint64_t needed = whole_bytes(margin * largest_share * static_cast<double>(likely_bytes()));
  return disk_room_bytes() < 3 * likely_bytes() &&
         std::ranges::any_of(*replicas_, [&](const Replica& replica) {
           return !replica.leaving && !replica.last_resort &&
                  replica.free_bytes < needed + CheckpointSettings().reserve_bytes;
         });
}

void SaveTracker::look_at_disks(const Membership& membership, double memory_bytes) {
  auto replicas = std::make_shared<Replicas>(*replicas_);
  for (Replica& replica : *replicas) {
    const Member* member = membership.find(replica.name);
    const Site* site = member ? membership.site(member->site) : nullptr;
    replica.last_resort = site && site->last_resort;
    replica.free_bytes = site && !site->is_over_quota ? site->free_bytes : 0;
  }
  replicas_ = replicas;

  // Nodes that each choose their own replicas can fill one disk while another has room. The plan then names
  // the places.
  places_.clear();
  if (has_ample_room()) return;
  const Topology& topology = *roster_.topology();
  std::vector<double> shares;
  for (const std::string& name : roster_.names()) {
    const Member* member = membership.find(name);
    const auto reported = static_cast<double>(member ? member->status().memory_bytes() : 0);
    shares.push_back(reported > 0 && memory_bytes > 0 ? reported / memory_bytes : 1.0 / topology.size());
  }
  if (!places_by_room_ && !may_fill_a_disk(std::ranges::max(shares))) return;
  // The forecast may be far off, so the disks are loaded in proportion to their room.
  const uint64_t copy_bytes = std::min(disk_room_bytes(), 2 * likely_bytes()) / topology.copies();
  // Whole parts of uneven sizes may fit in no order, and the balancer may yet change their sizes.
  const uint64_t shards = std::clamp<uint64_t>(
      2 * likely_bytes() / topology.copies() / topology.size() / least_shard_bytes_by_room, 1,
      most_shards_by_room);
  std::vector<uint64_t> shard_bytes;
  for (const double share : shares)
    shard_bytes.insert(shard_bytes.end(), shards,
                       whole_bytes(share * static_cast<double>(copy_bytes)) / shards);
  places_ = place_by_room(shard_bytes, *with_draining_nodes(replicas_, roster_.places_without_copies()),
                          {topology.copies(), shares_machines_});
}

uint64_t SaveTracker::next_named_after(uint64_t step) const {
  if (nodes_keep_too_much_) return step + 1;
  // The ledger's rows between two announced steps go into one blob, which a long interval would outgrow.
  const uint64_t full_step = std::max(step + 1, torn_off_step_ + most_steps_between_);
  return std::min(schedule_.next_after(step), full_step);
}

/// On nearly full disks a checkpoint would take the room of the next announced step.
bool SaveTracker::affords_checkpoint() const { return stores_checkpoints_ && has_ample_room(); }

/// A machine takes one copy of the state at most, however much room it has.
bool SaveTracker::has_room_for_save() const {
  const uint32_t copies = roster_.topology()->copies();
  const uint64_t copy_bytes = std::max<uint64_t>(1, likely_bytes() / copies);
  std::map<std::string_view, uint64_t> taken;
  uint64_t room = 0;
  for (const Replica& replica : *replicas_) {
    uint64_t& of_unit = taken[failure_unit_of(replica, shares_machines_)];
    const uint64_t bytes = std::min(room_for_copies_on(replica), copy_bytes - of_unit);
    of_unit += bytes;
    room += bytes;
  }
  return room >= copy_bytes * copies;
}

/// Whether the disks lack the room for any state, or too few of them have long been working. If none works,
/// the fault is more likely one that they share, and that a newcomer would not mend.
bool SaveTracker::needs_other_disks() const {
  if (!has_room_for_save()) return true;
  if (pause_after_drop_ < longest_pause_after_drop) return false;
  std::set<std::string_view> working;
  for (const Replica& replica : *replicas_) {
    if (!replica.leaving && !replica.last_resort) working.insert(failure_unit_of(replica, shares_machines_));
  }
  return !working.empty() && working.size() < roster_.topology()->copies();
}

/// They do not wait if the steps so far can be saved only with their disks.
bool SaveTracker::keeps_newcomers_waiting() const {
  return roster_.newcomers_await_save(stored_step_) && (save_ || !needs_other_disks());
}

bool SaveTracker::has_checkpoint_on_leavers() const {
  const uint64_t step = save_ && save_->kind == SaveKind::checkpoint ? save_->step : stored_step_;
  return announced_step_ < step && stored_step_ < step_for_leavers_;
}

/// A node with a deadline goes in any case, and the next checkpoint is under way by then.
bool SaveTracker::keeps_leavers_waiting() const {
  return roster_.vacated_await_save(tried_step_) ||
         (has_checkpoint_on_leavers() && tried_step_ < step_for_leavers_ && !roster_.has_deadlines());
}

/// An announced step takes the place of the last, so it needs less room than a checkpoint. A save that cannot
/// fit at all had better be one that can be dropped.
SaveKind SaveTracker::kind_for_waiters() const {
  return affords_checkpoint() || !has_room_for_save() ? SaveKind::checkpoint : SaveKind::announced;
}

bool SaveTracker::has_too_many_rows() const {
  return static_cast<double>(row_bytes_) > most_seconds_to_copy_rows * row_bytes_per_second_ &&
         affords_unnamed();
}

SaveKind SaveTracker::wanted(Duration time, double seconds_left) const {
  if ((keeps_newcomers_waiting() && time >= next_try_) || roster_.heirs_await_save())
    return std::max(unnamed_kind(), kind_for_waiters());
  if (stored_step_ < step_owed_to_joiners_ && time >= next_try_ && has_room_for_save())
    return std::max(unnamed_kind(), kind_for_waiters());
  const bool is_due =
      schedule_.is_due(time, seconds_left) || (logs_are_half_full_ && schedule_.is_cheap(time, seconds_left));
  if (is_due && affords_unnamed()) return unnamed_kind();
  if (has_too_many_rows() && (names_interval_ || save_ || schedule_.may_announce(time)))
    return unnamed_kind();
  const bool is_for_leavers =
      roster_.vacated_await_save(tried_step_) || (has_checkpoint_on_leavers() && time >= next_try_);
  return is_for_leavers ? kind_for_waiters() : SaveKind::none;
}

void SaveTracker::plan(wire::Plan& plan, uint64_t step, SaveKind kind, Duration time, double step_seconds,
                       bool is_last) {
  const std::vector<uint32_t> draining_nodes = roster_.places_without_copies();
  cost_.begin();

  plan.add_snapshots(step);
  plan.set_is_checkpoint(kind == SaveKind::checkpoint);
  plan.set_may_drop_save(kind == SaveKind::checkpoint && !is_last);
  plan.mutable_places()->Assign(places_.begin(), places_.end());
  for (const uint32_t place : last_resorts_in(*replicas_)) plan.add_last_resorts(place);
  wire::encode(pairs_in(last_shards_, *replicas_), *plan.mutable_used_pairs());
  const double seconds = schedule_.begin(time, step, step_seconds);
  plan.set_save_seconds(has_too_many_rows() ? 0 : seconds);
  row_bytes_ = 0;
  plan.set_globals_node(roster_.first_staying());
  plan.mutable_draining_nodes()->Assign(draining_nodes.begin(), draining_nodes.end());
  if (records_from_ && *records_from_ <= step) {  // See recording/recorder.hpp.
    *plan.mutable_segment() =
        wire::encode(SaveId{run_, *records_from_, segment_epoch_, /*is_recording=*/true});
    plan.set_repeats_segment(repeatable_from_.has_value());
    plan.set_recorded_from(repeatable_from_.value_or(*records_from_));
  }
  expect(plan, epoch_);
}

void SaveTracker::expect(const wire::Plan& order, uint64_t epoch) {
  const uint64_t step = order.snapshots(0);
  save_ = Save{.step = step,
               .kind = order.is_checkpoint() ? SaveKind::checkpoint : SaveKind::announced,
               .may_drop = order.may_drop_save(),
               .topology = roster_.topology(),
               .replicas = with_draining_nodes(
                   replicas_, {order.draining_nodes().begin(), order.draining_nodes().end()}),
               .globals_node = order.globals_node(),
               .missing_parts = roster_.topology()->size()};
  save_->state.manifest.id = {run_, step, epoch};
  save_->state.is_unannounced_checkpoint = order.is_checkpoint();
  for (const std::string& name : roster_.names()) {
    save_->state.ownership.add_nodes(name);
    save_->state.ownership.add_memory_bytes(0);
  }
  if (!order.is_checkpoint()) {
    torn_off_step_ = std::max(torn_off_step_, step);
    nodes_keep_too_much_ = false;
  }
  if (!order.has_segment()) return;
  save_->state.recorded = Manifest{wire::decode(order.segment())};
  repeatable_from_ = save_->state.recorded_from = order.recorded_from();
  records_from_ = step + 1;
  segment_epoch_ = epoch;
}

void SaveTracker::note(const wire::StepSum& sum, Duration now) {
  cost_.note(sum);
  logs_are_half_full_ = sum.logs_are_half_full();
  if (save_ && sum.step() <= save_->step) {
    save_->row_bytes = std::max(save_->row_bytes, sum.row_bytes());
  } else if (sum.step() > tried_step_) {
    row_bytes_ = sum.row_bytes();
  }
  schedule_.reached(now, cost_.forecast_seconds());
}

void SaveTracker::note_kept_bytes(uint64_t step, uint64_t bytes) {
  nodes_keep_too_much_ = bytes >= kept_bytes_for_a_save && torn_off_step_ < step;
}

void SaveTracker::reach(Duration now, Ledger& ledger, const Layout& layout, bool ends_run) {
  save_->stage = Save::Stage::reached;
  save_->reached_at = now;
  StoredState& state = save_->state;
  state.ends_run = ends_run;
  state.agents = ledger.agents();
  state.pages = save_->kind == SaveKind::announced ? ledger.tear_off() : ledger.pages();
  state.ownership.set_layout(string_of(save_->topology->by_place(layout).serialise()));
}

bool SaveTracker::add_part(const wire::Report::SavePart& part) {
  Manifest manifest = Manifest::parse(view_of(part.manifest()));
  forget_lost_copies(manifest);
  if (!save_ || save_->missing_parts == 0 || !save_->topology->has(part.node()) ||
      manifest.id != save_->state.manifest.id || (!part.failure().empty() && !save_->may_drop)) {
    throw Corrupt("a node reported a save that was not planned");
  }
  if (std::optional<Manifest>& segment = save_->state.recorded) {
    Manifest recorded = Manifest::parse(view_of(part.recorded()));
    forget_lost_copies(recorded);
    if (recorded.id != segment->id) throw Corrupt("a node has recorded other steps than were planned");
    segment->merge(recorded);
    if (!part.holds_recorded()) repeatable_from_.reset();
  }
  if (save_->failure.empty()) save_->failure = part.failure();
  save_->state.manifest.merge(manifest);
  save_->state.ownership.set_memory_bytes(static_cast<int>(save_->topology->place_of(part.node())),
                                          part.memory_bytes());
  return --save_->missing_parts == 0;
}

bool SaveTracker::is_stored() const {
  return save_ && save_->stage == Save::Stage::reached && save_->missing_parts == 0;
}

std::optional<wire::FaultReport> SaveTracker::check_stored() {
  if (!save_->failure.empty()) return std::nullopt;
  StoredState& state = save_->state;
  state.copies = count_copies(state.manifest.shards, *replicas());
  if (state.manifest.agents != state.agents) {
    return fatal_fault(fmt::format("step {} has {} agents, but {} were saved", save_->step, state.agents,
                                   state.manifest.agents));
  }
  if (state.copies.meets(redundancy())) return std::nullopt;
  // The Announcer waits until the copies that a lost node had are made again.
  const auto has_copy = [](const Shard& shard) { return !shard.replicas.empty(); };
  if (state.manifest.id.epoch <= lost_epoch_ && std::ranges::all_of(state.manifest.shards, has_copy))
    return std::nullopt;
  return passing_fault(fmt::format("step {} was stored with too few copies", save_->step));
}

StoredState SaveTracker::take_stored(Duration now) {
  save_->stage = Save::Stage::taken;
  StoredState& state = save_->state;
  if (save_->kind == SaveKind::announced) {
    last_shards_ = state.manifest.shards;
    stores_checkpoints_ = true;
  }
  if (!save_->failure.empty()) {
    state.failure = save_->failure;
    state.manifest = {state.manifest.id};
    places_by_room_ = true;
    pause_after_drop_ = std::clamp(2 * pause_after_drop_, least_pause_after_drop, longest_pause_after_drop);
    next_try_ = now + pause_after_drop_;
  } else {
    pause_after_drop_ = next_try_ = {};
    measured_bytes_ = state.manifest.bytes();
  }
  if (save_->row_bytes != 0)
    row_bytes_per_second_ =
        static_cast<double>(save_->row_bytes) / std::max(0.1, seconds_of(now - save_->reached_at));
  schedule_.ended(now, cost_.end());
  CostSums& costs = state.pages.costs;
  costs.set_saves(costs.saves() + 1);
  costs.set_save_seconds(costs.save_seconds() + seconds_of(now - save_->reached_at));
  costs.set_save_bytes(costs.save_bytes() + state.manifest.bytes());
  return std::move(state);
}

void SaveTracker::release() {
  if (!save_) return;
  tried_step_ = save_->step;
  if (save_->failure.empty()) stored_step_ = save_->step;
  if (save_->kind == SaveKind::announced) announced_step_ = std::max(announced_step_, save_->step);
  save_.reset();
}

void SaveTracker::change_nodes(const Team& team) {
  const Topology& topology = *roster_.topology();
  replicas_ = topology.replicas();
  places_.clear();
  if (topology.size() > roster_.earlier()->size() && roster_.newcomers_await_save(stored_step_)) {
    step_owed_to_joiners_ = topology.first_step();
    next_try_ = {};
  }
  // A node that leaves takes its part of the last segment away, so a segment that repeated those steps would
  // lack its rows.
  if (!roster_.earlier()->nodes_not_in(topology).empty()) repeatable_from_.reset();
  cost_.set_nodes(team.capacities, topology.copies(), topology.is_on_one_machine());
}

}  // namespace halo
