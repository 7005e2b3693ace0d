#include "recording_auditor.hpp"

#include "base/checksum.hpp"
#include "cluster/metadata_file.hpp"

namespace halo::simulation {

void RecordingAuditor::audit(const CommittedValue& committed_value) {
  if (!truth_.record_plan || committed_value.value.empty()) return;
  manifests_.read(world_);
  const Metadata metadata = decode_metadata(committed_value.value);
  for (const RunMetadata& run : metadata.runs()) {
    if (!run.definition().has_recording() || run.definition().seed() != truth_.seed) continue;
    const SegmentList& list = run.recording();
    findings_.expect(list.end_step() >= progress_of(run), "step {} is saved, and not recorded",
                     list.end_step());
    if (list.end_step() > progress_of(run)) findings_.count("a segment is listed before its step is saved");
    const std::vector<RecordedSegment> segments = segments_in(list, run.id());
    const auto expect_rows = [&](StepSums sums, uint64_t first_step, uint64_t end_step) {
      for (uint64_t step = first_step; step < end_step; ++step) {
        const Truth::State& state = truth_.states.at(step);
        const RowSum& wanted = step == run.definition().first_step() ? state.frames : state.recorded;
        findings_.expect(sums[step] == wanted,
                         "step {} has {} recorded rows, which are not the reference's {}", step,
                         sums[step].rows, wanted.rows);
      }
    };
    expect_rows({}, run.definition().first_step(),
                segments.empty() ? list.end_step() : segments[0].first_step);
    std::vector<RecordedSegment>& audited = audited_[run.id()];
    for (const RecordedSegment& segment : segments) {
      if (std::ranges::count(audited, segment) != 0) continue;
      const std::optional<StepSums> sums = read(run, segment.id);
      if (!sums) continue;
      expect_rows(*sums, segment.first_step, segment.last_step + 1);
      if (std::ranges::count(audited, segment.id, &RecordedSegment::id) == 0 &&
          segment.last_step < progress_of(run))
        findings_.count("a recorded segment is replaced");
      audited.push_back(segment);
    }
  }
}

std::optional<RecordingAuditor::StepSums> RecordingAuditor::read(const RunMetadata& run,
                                                                 const SaveId& segment) {
  const StoredManifests::State* state = manifests_.find(run, segment);
  if (state == nullptr) return std::nullopt;
  StepSums all;
  for (const Shard& shard : state->manifest.shards) {
    const StepSums* sums = read(shard);
    if (sums == nullptr) return std::nullopt;
    for (const auto& [step, sum] : *sums) all[step] += sum;
  }
  return all;
}

/// Null unless some disk has had a sound copy.
const RecordingAuditor::StepSums* RecordingAuditor::read(const Shard& shard) {
  for (sim::Machine& machine : world_.machines()) {
    if (shards_.contains(shard.name)) break;
    const std::shared_ptr<const Bytes> bytes = machine.drive().durable(shard.name);
    if (!bytes || bytes->size() != shard.bytes) continue;
    std::vector<Bytes> chunks;
    try {
      ByteView file = *bytes;
      const ShardIndex index = ShardIndex::parse(
          file.last(ShardIndex::tail_bytes(file.last(ShardIndex::trailer_bytes), file.size())));
      for (const IndexEntry& entry : index.entries) {
        const ByteView stored =
            std::exchange(file, file.subspan(entry.stored_bytes)).first(entry.stored_bytes);
        if (checksum(stored) != entry.checksum) throw Corrupt("a fault has damaged this copy");
        chunks.push_back(to_plain(Bytes(stored), entry.plain_bytes));
      }
    } catch (const Corrupt&) {
      continue;
    }
    for (const Bytes& chunk : chunks) add_rows(*truth_.record_plan, chunk, shards_[shard.name]);
  }
  return shards_.contains(shard.name) ? &shards_.at(shard.name) : nullptr;
}

}  // namespace halo::simulation
