#include "cluster/coordinator/history/segment_lister.hpp"

namespace halo {

std::optional<uint64_t> first_step_to_record(const RunMetadata& run, uint64_t step, ReplicaIndex& index) {
  if (!run.definition().has_recording()) return std::nullopt;
  // A run's first state has frames, and no events.
  return first_lacking(run.recording(), run.id(), step == run.definition().first_step() ? step : step + 1,
                       std::bind_front(&ReplicaIndex::is_whole, &index));
}

SegmentLister::SegmentLister(const Services& services, ReplicaIndex& index, const Epoch& epoch,
                             StoredState state, std::function<void()> changed)
    : index_(index), state_(std::move(state)) {
  if (!state_.recorded || state_.recorded->shards.empty()) return;
  index.credit(state_.recorded->shards, services.loop.now());
  writer_.emplace(services, index, *state_.recorded, Ownership(), epoch.replicas(), epoch.redundancy(),
                  std::move(changed));
}

std::optional<StoredState> SegmentLister::advance(Registry& registry) {
  if (!state_.recorded) return std::move(state_);
  if (writer_ && writer_->failure() != "") return std::nullopt;
  const SaveId id = std::exchange(state_.recorded, std::nullopt)->id;
  const RecordedSegment segment{id, state_.recorded_from, state_.manifest.id.step};
  if (first_lacking(find_run(registry.metadata(), id.run)->recording(), id.run, id.step,
                    std::bind_front(&ReplicaIndex::is_whole, &index_)) > segment.last_step)
    return std::move(state_);
  registry.change([&](Metadata& metadata) {
    RunMetadata& run = *std::ranges::find(*metadata.mutable_runs(), id.run, &RunMetadata::id);
    list_segment(*run.mutable_recording(), id.run, segment, /*has_rows=*/writer_.has_value());
  });
  return std::nullopt;
}

}  // namespace halo
