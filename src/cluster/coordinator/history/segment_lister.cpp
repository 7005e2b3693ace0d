#include "cluster/coordinator/history/segment_lister.hpp"

#include "cluster/coordinator/facts/spare_saves.hpp"

namespace halo {

std::optional<uint64_t> first_step_to_record(const RunMetadata& run, uint64_t step, ReplicaIndex& index) {
  if (!run.definition().has_recording()) return std::nullopt;
  // A run's first state has frames, and no events.
  return first_lacking(run.recording(), run.id(), step == run.definition().first_step() ? step : step + 1,
                       std::bind_front(&ReplicaIndex::is_whole, &index));
}

SegmentLister::SegmentLister(const Services& services, ReplicaIndex& index, const Epoch& epoch,
                             StoredState state, std::function<void()> changed)
    : index_(index),
      redundancy_(epoch.saves().redundancy()),
      room_(room_on(*epoch.saves().replicas())),
      state_(std::move(state)) {
  if (!state_.recorded || state_.recorded->shards.empty()) return;
  index.credit(state_.recorded->shards, services.loop.now());
  writer_.emplace(services, index, *state_.recorded, Ownership(), epoch.saves().replicas(),
                  epoch.saves().redundancy(), std::move(changed));
}

std::optional<StoredState> SegmentLister::advance(Registry& registry) {
  if (!state_.recorded) return std::move(state_);
  if (writer_ && writer_->failure() != "") return std::nullopt;
  const SaveId id = std::exchange(state_.recorded, std::nullopt)->id;
  RecordedSegment segment{id, state_.recorded_from, state_.manifest.id.step};
  const SegmentList& list = find_run(registry.metadata(), id.run)->recording();
  if (first_lacking(list, id.run, id.step, std::bind_front(&ReplicaIndex::is_whole, &index_)) >
      segment.last_step)
    return std::move(state_);
  // A segment that repeats a safer one does not take its place.
  for (const RecordedSegment& repeated : segments_in(list, id.run, state_.recorded_from, id.step)) {
    if (writer_ && index_.count(repeated.id).safety(redundancy_) > index_.count(id).safety(redundancy_))
      segment.first_step = repeated.last_step + 1;
  }
  registry.change([&](Metadata& metadata) {
    RunMetadata& run = *std::ranges::find(*metadata.mutable_runs(), id.run, &RunMetadata::id);
    list_segment(*run.mutable_recording(), id.run, segment, /*has_rows=*/writer_.has_value());
    if (!writer_) return;
    spare_displaced_segments(run, list);
    settle_spares(run, index_, room_);
  });
  return std::nullopt;
}

}  // namespace halo
