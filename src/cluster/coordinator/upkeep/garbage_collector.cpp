#include "cluster/coordinator/upkeep/garbage_collector.hpp"

#include "cluster/run_ids.hpp"

namespace halo {
namespace {

constexpr Duration pin_time = 30s;
/// A copy that was on its way may arrive after the order that would have deleted it.
constexpr Duration tidying_period = 60s;
constexpr uint64_t every_step = std::numeric_limits<uint64_t>::max();

}  // namespace

GarbageCollector::GarbageCollector(const Services& services, const Registry& registry, Roster& roster)
    : services_(services), registry_(registry), roster_(roster) {}

void GarbageCollector::pin(const SaveId& save) { pins_[save] = services_.loop.now() + pin_time; }

void GarbageCollector::hold_for_replay(uint64_t run, std::optional<SaveId> save) {
  if (run != replayed_run_ || save != replayed_) tidied_version_.reset();
  replayed_run_ = run;
  replayed_ = save;
}

/// Whatever was begun before the moment of an order, and is not in a record secured since, is of no use
/// to this coordinator or to any later one.
void GarbageCollector::keep_house() {
  const Record& record = registry_.record();
  const Duration now = services_.loop.now();
  if (now < tidied_at_ + tick_period) return;
  const bool unpinned = std::erase_if(pins_, [&](const auto& pin) { return pin.second < now; }) > 0;
  const bool changed = std::exchange(tidied_version_, record.version()) != record.version();
  if (!changed && !unpinned && now < tidied_at_ + tidying_period) return;
  tidied_at_ = now;
  wire::Housekeeping housekeeping;
  *housekeeping.mutable_run_ids() = run_ids_of(record);
  for (const RunRecord& run : record.runs()) {
    if (record.epoch() == 0) break;
    const RunFiles files = RunFiles::of(run);
    SaveId moment{run.id(), every_step, record.epoch()};
    if (run.phase() == RUN_ACTIVE || run.id() == replayed_run_) {
      moment.epoch = record.epoch() - 1;
      if (!files.saves.empty() && files.saves.back().id.epoch == record.epoch())
        moment = files.saves.back().id;
      if (run.id() == replayed_run_ && replayed_ && replayed_->epoch == record.epoch()) moment = *replayed_;
    }
    wire::Housekeeping::Keep& keep = *housekeeping.add_keep();
    *keep.mutable_moment() = wire::encode(moment);
    for (const Manifest& save : files.saves) *keep.add_saves() = wire::encode(save.id);
    if (files.previous) *keep.add_saves() = wire::encode(files.previous->id);
    for (const auto& [save, until] : pins_) *keep.add_saves() = wire::encode(save);
    for (const std::optional<SaveId>& held : {held_, replayed_}) {
      if (held) *keep.add_saves() = wire::encode(*held);
    }
    for (const Piece& chapter : files.chapters) keep.add_blobs(chapter.name);
  }
  roster_.publish(std::move(housekeeping));
}

}  // namespace halo
