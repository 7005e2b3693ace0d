// What no recomputing could tell of a log segment of history: which steps were saved, on how many disks, and
// the recoveries between them. It stays in the metadata, where a row of like saves takes a few bytes.
#pragma once

#include "cluster/metadata.hpp"

namespace halo {

/// The step that a log segment's ledger follows.
uint64_t step_before_log_segment(const RunMetadata& run, int log_segment);

/// `step` is the step that the events' ledger follows.
void write_outline(History::LogSegment& log_segment, uint64_t step,
                   const google::protobuf::RepeatedPtrField<RunEvent>& events);
/// The log segment's events. Saved steps lack their count of agents, digest, observables and ledger.
RunEvents read_outline(const History::LogSegment& log_segment, uint64_t step);

/// `blob` takes the place of the recent events, which end at `step`, and of the last `merged` log segments.
void list_log_segment(RunMetadata& run, const Shard& blob, uint64_t plain_bytes, int merged, uint64_t step);

/// The durable places that clients were told of with the log segment's last step.
uint32_t told_places(const History::LogSegment& log_segment);
/// The same for the first saved step from `step` on, or else for the run's last.
uint32_t told_places_at(const RunMetadata& run, uint64_t step);

}  // namespace halo
