// What no recomputing could tell of a chapter of history: which steps were saved, on how many disks, and
// the recoveries between them. It stays in the record, where a row of like saves takes a few bytes.
#pragma once

#include "cluster/record.pb.h"

namespace halo {

/// The step that a chapter's ledger follows.
uint64_t step_before_chapter(const RunRecord& run, int chapter);

/// `step` is the step that the entries' ledger follows.
void write_outline(History::Chapter& chapter, uint64_t step,
                   const google::protobuf::RepeatedPtrField<Announcement>& entries);
/// The chapter's entries. Saved steps lack their count of agents, digest, observables and ledger.
Announcements read_outline(const History::Chapter& chapter, uint64_t step);

}  // namespace halo
