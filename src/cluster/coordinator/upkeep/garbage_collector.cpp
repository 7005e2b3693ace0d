#include "cluster/coordinator/upkeep/garbage_collector.hpp"

#include "cluster/run_ids.hpp"

namespace halo {
namespace {

/// A copy that was on its way may arrive after the order that would have deleted it.
constexpr Duration tidying_period = 60s;
constexpr Duration replaced_files_period = 2s;
/// Of one run in one order, which goes to every node. The rest follow when these have gone.
constexpr size_t most_replaced_files = 256;
constexpr uint64_t every_step = std::numeric_limits<uint64_t>::max();

}  // namespace

GarbageCollector::GarbageCollector(const Services& services, const Registry& registry, Membership& membership,
                                   const ReplicaIndex& index, const MetadataFileReplicator& replicator)
    : services_(services),
      registry_(registry),
      membership_(membership),
      index_(index),
      replicator_(replicator) {}

void GarbageCollector::hold(std::optional<SaveId> save) {
  if (held_ && save && held_->step < save->step) passed_.insert(*held_);
  if (std::exchange(held_, save) != save) tidied_version_.reset();
}

void GarbageCollector::drop(const SaveId& save) {
  passed_.insert(save);
  dropped_ = save;
  tidied_version_.reset();
}

void GarbageCollector::hold_for_replay(uint64_t run, std::optional<SaveId> save) {
  if (run != replayed_run_ || save != replayed_) tidied_version_.reset();
  replayed_run_ = run;
  replayed_ = save;
}

std::set<uint64_t> GarbageCollector::unknown_runs() const {
  std::set<uint64_t> runs;
  for (const auto& [run, has_manifest] : index_.stored_runs()) {
    if (!is_known(registry_.metadata(), run)) runs.insert(run);
  }
  return runs;
}

void GarbageCollector::report_unknown_runs() {
  if (services_.loop.now() < report_at_ || !membership_.settled()) return;
  report_at_ = services_.loop.now() + tidying_period;
  for (const uint64_t run : unknown_runs()) {
    if (!reported_.insert(run).second) continue;
    services_.log(
        "there are files of run {0}, but no metadata or metadata file of it: `halo forget --run {0}` deletes "
        "them, once no machine is away that may have confirmed the run",
        run);
  }
}

/// A hold outlasts the last member that had it, so that its reader has time to find the others.
std::set<SaveId> GarbageCollector::saves_being_read() {
  for (const auto& [save, node] : std::exchange(held_on_, {})) {
    if (membership_.at(node) != nullptr) continue;
    pins_.add(node, save);
    pins_.broken(node);
  }
  bool has_refusing_disk = false;
  for (const auto& [name, member] : membership_.members()) {
    has_refusing_disk |= member.latest.disk_refuses();
    for (const wire::Hold& hold : member.latest.holds())
      held_on_.try_emplace(wire::decode(hold.save()), member.address());
  }
  const Duration now = services_.loop.now();
  const auto is_forgotten = [&](const SaveId& save) { return !find_run(registry_.metadata(), save.run); };
  if (open_holds_.look(membership_, now)) tidied_version_.reset();
  if (open_holds_.end_unseen(now, is_forgotten) != 0) tidied_version_.reset();
  if (has_refusing_disk) end_unseen_holds();
  std::set<SaveId> saves = pins_.saves();
  saves.merge(open_holds_.saves());
  for (const auto& [save, node] : held_on_) saves.insert(save);
  return saves;
}

void GarbageCollector::end_unseen_holds() {
  if (open_holds_.end_unseen(services_.loop.now(), [](const SaveId&) { return true; }) == 0) return;
  services_.log("to make room, steps are no longer kept for readers that no node is connected to");
  tidied_version_.reset();
}

bool GarbageCollector::has_readers(uint64_t run) const {
  return std::ranges::count(being_read_, run, &SaveId::run) + std::ranges::count(newly_pinned_, run) != 0;
}

/// Only those that a leaving member has loaded. Any other member stores its model unasked.
std::set<uint64_t> GarbageCollector::runs_with_lost_models() const {
  std::set<uint64_t> runs;
  for (const auto& [name, member] : membership_.members()) {
    if (!member.leaving || member.latest.loaded_run() == 0) continue;
    const RunMetadata* run = find_run(registry_.metadata(), member.latest.loaded_run());
    if (run != nullptr && index_.holders_of(parse_shard(view_of(run->model()))).empty())
      runs.insert(run->id());
  }
  return runs;
}

std::vector<std::string> GarbageCollector::replaced_files_of(const RunMetadata& run) const {
  std::vector<std::string> names;
  if (run.has_imported() && !has_readers(run.id())) {
    const CopyCount room = membership_.room();
    names = index_.other_uploads_of(
        run, irreplaceable(redundancy_of(run.definition(), room.copies), room.machines));
  }
  std::ranges::move(index_.stray_shards_of(run.id()), std::back_inserter(names));
  names.resize(std::min(names.size(), most_replaced_files));
  const std::vector<StoredSketch> sketches = index_.sketches_of(run.id());
  const auto safety = [](const StoredSketch& sketch) { return count_of(sketch.holders).safety({}); };
  for (const StoredSketch& sketch : sketches) {
    if (sketch.changes < sketches[0].changes && safety(sketch) <= safety(sketches[0]))
      names.push_back(sketch.blob.name);
  }
  return names;
}

/// Returns whether they are others than before.
bool GarbageCollector::look_for_replaced_files() {
  const std::tuple moment(registry_.metadata().version(), index_.version_of_blobs(),
                          services_.loop.now() / replaced_files_period);
  if (std::exchange(replaced_at_, moment) == moment) return false;
  const auto before = std::exchange(replaced_, {});
  for (const RunMetadata& run : registry_.metadata().runs()) replaced_[run.id()] = replaced_files_of(run);
  return replaced_ != before;
}

/// An order carries an epoch and a step, and spares all that is begun after those. So a late order is safe.
void GarbageCollector::keep_house() {
  report_unknown_runs();
  const Metadata& metadata = registry_.metadata();
  const Duration now = services_.loop.now();
  has_heard_members_ |= membership_.settled();
  if (!has_heard_members_ || now < tidied_at_ + tick_period) return;
  const std::set<SaveId> read_before = std::exchange(being_read_, saves_being_read());
  newly_pinned_.clear();
  if (being_read_ != read_before) ++readers_version_;
  const bool unpinned = !std::ranges::includes(being_read_, read_before);
  if (std::exchange(lost_models_, runs_with_lost_models()) != lost_models_) tidied_version_.reset();
  if (look_for_replaced_files()) tidied_version_.reset();
  const bool changed = std::exchange(tidied_version_, metadata.version()) != metadata.version();
  if (!changed && !unpinned && now < tidied_at_ + tidying_period) return;
  tidied_at_ = now;
  const std::optional<SaveId> segment = std::exchange(
      last_segment_, registry_.active_run() ? last_segment_of(*registry_.active_run()) : std::nullopt);
  if (segment && last_segment_ && segment->run == last_segment_->run &&
      !std::ranges::binary_search(segments_of(*registry_.active_run()), *segment))
    passed_.insert(*segment);
  std::erase_if(passed_, [&](const SaveId& save) {
    const RunMetadata* run = find_run(metadata, save.run);
    return !run || save.step < progress_of(*run);
  });
  wire::Housekeeping housekeeping;
  housekeeping.set_timeline(metadata.timeline());
  *housekeeping.mutable_forgotten() = metadata.forgotten();
  *housekeeping.mutable_abandoned_uploads() = metadata.abandoned_uploads();
  open_holds_.add_to(housekeeping);
  housekeeping.mutable_lost_models()->Assign(lost_models_.begin(), lost_models_.end());
  if (!lost_models_.empty()) *housekeeping.mutable_places() = wire::encode(*membership_.replicas());
  for (const RunMetadata& run : metadata.runs()) {
    if (metadata.epoch() == 0) break;
    if (!replicator_.is_durable(run)) {
      tidied_version_.reset();
      continue;
    }
    SaveId moment{run.id(), every_step, metadata.epoch()};
    if (run.phase() == RUN_ACTIVE || run.id() == replayed_run_) {
      moment.epoch = metadata.epoch() - 1;
      if (const auto last = last_save_of(run); last && last->epoch == metadata.epoch()) moment = *last;
      for (const std::optional<SaveId>& held : {held_, replayed_}) {
        if (held && held->run == run.id() && held->epoch == metadata.epoch()) moment = *held;
      }
      if (dropped_ && dropped_->run == run.id() && dropped_->epoch == metadata.epoch() &&
          (moment.epoch != metadata.epoch() || moment.step < dropped_->step))
        moment = *dropped_;
    }
    wire::Housekeeping::Keep& keep = *housekeeping.add_keep();
    *keep.mutable_versions() = run.versions();
    keep.mutable_replaced()->Assign(replaced_[run.id()].begin(), replaced_[run.id()].end());
    if (!keep.replaced().empty()) keep.set_import(run.imported().manifest());
    keep.set_progress(progress_of(run));
    if (run.has_recording()) *keep.mutable_recording() = run.recording();
    *keep.mutable_closed_epochs() = run.closed_epochs();
    *keep.mutable_moment() = wire::encode(moment);
    for (const SaveId& save : all_saves_of(run)) append(*keep.mutable_saves(), save);
    std::vector<std::optional<SaveId>> in_use{held_, replayed_};
    in_use.insert(in_use.end(), being_read_.begin(), being_read_.end());
    in_use.insert(in_use.end(), inherited_.begin(), inherited_.end());
    for (const RecordedSegment& spare : spare_segments_of(run)) in_use.emplace_back(spare.id);
    for (const std::optional<SaveId>& save : in_use) {
      if (!save || save->run != run.id()) continue;
      if (save->is_recording) *keep.add_segments_being_read() = wire::encode(*save);
      if (!save->is_recording) append(*keep.mutable_saves(), *save);
    }
    for (const SaveId& save : passed_) {
      if (save.run == run.id()) *keep.add_passed_unannounced_checkpoints() = wire::encode(save);
    }
    for (const Shard& log_segment : RunFiles::of(run).log_segments) keep.add_blobs(log_segment.name);
    for (const History::LogSegment& log_segment : run.history().log_segments()) {
      for (const std::string& spare : log_segment.spare_blobs())
        keep.add_blobs(parse_shard(view_of(spare)).name);
    }
  }
  membership_.publish(std::move(housekeeping));
  ++orders_;
  if (first_orders_.first != metadata.epoch()) first_orders_ = {metadata.epoch(), orders_};
}

bool GarbageCollector::has_tidied_for(uint64_t epoch) const {
  return first_orders_.first == epoch &&
         std::ranges::all_of(membership_.members(), [this](const auto& entry) {
           return entry.second.latest.housekeeping() >= first_orders_.second;
         });
}

}  // namespace halo
