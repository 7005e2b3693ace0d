// What no recomputing could tell of a log segment of history: which steps were saved, on how many disks, and
// the recoveries between them. It stays in the metadata, where a row of like saves takes a few bytes.
#pragma once

#include "cluster/metadata.pb.h"

namespace halo {

/// The step that a log segment's ledger follows.
uint64_t step_before_log_segment(const RunMetadata& run, int log_segment);

/// `step` is the step that the events' ledger follows.
void write_outline(History::LogSegment& log_segment, uint64_t step,
                   const google::protobuf::RepeatedPtrField<RunEvent>& events);
/// The log segment's events. Saved steps lack their count of agents, digest, observables and ledger.
RunEvents read_outline(const History::LogSegment& log_segment, uint64_t step);

}  // namespace halo
