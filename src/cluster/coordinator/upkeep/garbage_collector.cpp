#include "cluster/coordinator/upkeep/garbage_collector.hpp"

#include "cluster/run_ids.hpp"

namespace halo {
namespace {

/// A copy that was on its way may arrive after the order that would have deleted it.
constexpr Duration tidying_period = 60s;
constexpr uint64_t every_step = std::numeric_limits<uint64_t>::max();

}  // namespace

GarbageCollector::GarbageCollector(const Services& services, const Registry& registry, Membership& membership,
                                   const MetadataFileReplicator& replicator)
    : services_(services), registry_(registry), membership_(membership), replicator_(replicator) {}

void GarbageCollector::hold(std::optional<SaveId> save) {
  if (held_ && save && held_->step < save->step) passed_.insert(*held_);
  if (std::exchange(held_, save) != save) tidied_version_.reset();
}

void GarbageCollector::hold_for_replay(uint64_t run, std::optional<SaveId> save) {
  if (run != replayed_run_ || save != replayed_) tidied_version_.reset();
  replayed_run_ = run;
  replayed_ = save;
}

std::set<uint64_t> GarbageCollector::unknown_runs() const {
  std::set<uint64_t> runs;
  for (const auto& [name, member] : membership_.members()) {
    for (const auto& copy : member.inventory.copies()) {
      if (const std::optional<SaveId> id = id_in_name(copy.name())) runs.insert(id->run);
    }
  }
  const Metadata& metadata = registry_.metadata();
  std::erase_if(runs, [&](uint64_t run) { return is_known(metadata, run); });
  return runs;
}

void GarbageCollector::report_unknown_runs() {
  if (services_.loop.now() < report_at_ || !membership_.settled()) return;
  report_at_ = services_.loop.now() + tidying_period;
  for (const uint64_t run : unknown_runs()) {
    if (!reported_.insert(run).second) continue;
    services_.log(
        "there are files of run {0}, but no metadata or metadata file of it: `halo forget --run {0}` deletes "
        "them. "
        "Give that only when no machine is away: one that is may have confirmed the run, which would be lost",
        run);
  }
}

std::set<SaveId> GarbageCollector::saves_being_read() const {
  std::set<SaveId> saves = pins_.saves();
  for (const auto& [name, member] : membership_.members()) {
    for (const wire::SaveId& save : member.latest.held_saves()) saves.insert(wire::decode(save));
  }
  return saves;
}

/// An order carries an epoch and a step, and spares all that is begun after those. So a late order is safe.
void GarbageCollector::keep_house() {
  report_unknown_runs();
  const Metadata& metadata = registry_.metadata();
  const Duration now = services_.loop.now();
  has_heard_members_ |= membership_.settled();
  if (!has_heard_members_ || now < tidied_at_ + tick_period) return;
  const std::set<SaveId> read_before = std::exchange(being_read_, saves_being_read());
  const bool unpinned = !std::ranges::includes(being_read_, read_before);
  const bool changed = std::exchange(tidied_version_, metadata.version()) != metadata.version();
  if (!changed && !unpinned && now < tidied_at_ + tidying_period) return;
  tidied_at_ = now;
  std::erase_if(passed_, [&](const SaveId& save) {
    const RunMetadata* run = find_run(metadata, save.run);
    return !run || save.step < progress_of(*run);
  });
  wire::Housekeeping housekeeping;
  housekeeping.set_timeline(metadata.timeline());
  *housekeeping.mutable_forgotten() = metadata.forgotten();
  *housekeeping.mutable_abandoned_uploads() = metadata.abandoned_uploads();
  for (const RunMetadata& run : metadata.runs()) {
    if (metadata.epoch() == 0) break;
    if (!replicator_.is_durable(run)) {
      tidied_version_.reset();
      continue;
    }
    const RunFiles files = RunFiles::of(run);
    SaveId moment{run.id(), every_step, metadata.epoch()};
    if (run.phase() == RUN_ACTIVE || run.id() == replayed_run_) {
      moment.epoch = metadata.epoch() - 1;
      if (!files.saves.empty() && files.saves.back().id.epoch == metadata.epoch())
        moment = files.saves.back().id;
      for (const std::optional<SaveId>& held : {held_, replayed_}) {
        if (held && held->run == run.id() && held->epoch == metadata.epoch()) moment = *held;
      }
    }
    wire::Housekeeping::Keep& keep = *housekeeping.add_keep();
    *keep.mutable_versions() = run.versions();
    keep.set_progress(progress_of(run));
    *keep.mutable_closed_epochs() = run.closed_epochs();
    *keep.mutable_moment() = wire::encode(moment);
    for (const Manifest& save : files.saves) *keep.add_saves() = wire::encode(save.id);
    if (files.previous) *keep.add_saves() = wire::encode(files.previous->id);
    for (const std::string& spare : run.spare_saves())
      *keep.add_saves() = wire::encode(Manifest::parse(view_of(spare)).id);
    for (const SaveId& save : being_read_) *keep.add_saves() = wire::encode(save);
    for (const std::optional<SaveId>& held : {held_, replayed_}) {
      if (held) *keep.add_saves() = wire::encode(*held);
    }
    for (const SaveId& save : passed_) {
      if (save.run == run.id()) *keep.add_passed_unannounced_checkpoints() = wire::encode(save);
    }
    for (const Shard& log_segment : files.log_segments) keep.add_blobs(log_segment.name);
  }
  membership_.publish(std::move(housekeeping));
}

}  // namespace halo
