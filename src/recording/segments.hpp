// A run's recording is a row of *segments*. Each holds all rows of the steps from one save to a later one,
// and is stored as a state is: shards and a manifest, under a SaveId whose step is the first that was new in
// it.
//
// Rows depend only on the run, so any epoch's segment is right for its steps. Epochs may store a step several
// times, but the list gives each step to one segment, which *serves* it, and readers take it from no other.
// So every row is read exactly once. Steps that have no rows need no files, and go to the segment before.
#pragma once

#include <functional>

#include "checkpoint/manifest.hpp"
#include "recording/recording.pb.h"

namespace halo {

struct RecordedSegment {
  SaveId id;
  uint64_t first_step = 0, last_step = 0;  ///< that it serves

  bool operator==(const RecordedSegment&) const = default;
};

/// Whether a segment's manifest and all its shards have a copy.
using IsWhole = std::function<bool(const SaveId&)>;

/// By rising step, and cut to the steps from `first_step` to before `end_step`. `run` has the list. Throws
/// Corrupt.
std::vector<RecordedSegment> segments_in(const SegmentList& list, uint64_t run, uint64_t first_step = 0,
                                         uint64_t end_step = UINT64_MAX);
/// Sorted, and each once.
std::vector<SaveId> segment_ids_in(const SegmentList& list, uint64_t run);

/// The first step from `step` on that has not been recorded, or whose segment is not whole.
uint64_t first_lacking(const SegmentList& list, uint64_t run, uint64_t step, const IsWhole& is_whole);

/// Gives the segment its steps. Without `has_rows`, only notes that those have none.
void list_segment(SegmentList& list, uint64_t run, const RecordedSegment& segment, bool has_rows = true);
/// Makes these the list's segments. Each serves the steps up to the next.
void set_segments(SegmentList& list, const std::vector<RecordedSegment>& segments);

/// For two histories of one run: takes the whole segments of `other` that have steps which `list` lacks.
void take_lacking(SegmentList& list, const SegmentList& other, uint64_t run, const IsWhole& is_whole);

}  // namespace halo
