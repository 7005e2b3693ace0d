#include "recording/segments.hpp"

#include <algorithm>
#include <set>

namespace halo {

std::vector<RecordedSegment> segments_in(const SegmentList& list, uint64_t run, uint64_t first_step,
                                         uint64_t end_step) {
  constexpr uint64_t most_segments = 1 << 24;  // only a damaged list has more
  std::vector<RecordedSegment> segments;
  for (const SegmentList::Range& range : list.ranges()) {
    if (range.further() >= most_segments - segments.size())
      throw Corrupt("a recording has too many segments");
    for (uint64_t number = 0; number <= range.further(); ++number) {
      const uint64_t step = range.first_step() + number * range.interval();
      const uint64_t first = step + range.offset();
      if (first >= list.end_step() || (!segments.empty() && first <= segments.back().first_step))
        throw Corrupt("a recording's segments are out of order");
      if (!segments.empty()) segments.back().last_step = first - 1;
      segments.push_back({{run, step, range.epoch(), /*is_recording=*/true}, first, list.end_step() - 1});
    }
  }
  std::erase_if(segments, [&](const RecordedSegment& segment) {
    return segment.last_step < first_step || std::max(segment.first_step, first_step) >= end_step;
  });
  if (segments.empty()) return segments;
  segments.front().first_step = std::max(segments.front().first_step, first_step);
  segments.back().last_step = std::min(segments.back().last_step, end_step - 1);
  return segments;
}

std::vector<SaveId> segment_ids_in(const SegmentList& list, uint64_t run) {
  std::set<SaveId> ids;
  for (const RecordedSegment& segment : segments_in(list, run)) ids.insert(segment.id);
  return {ids.begin(), ids.end()};
}

uint64_t first_lacking(const SegmentList& list, uint64_t run, uint64_t step, const IsWhole& is_whole) {
  for (const RecordedSegment& segment : segments_in(list, run, step)) {
    if (!is_whole(segment.id)) return segment.first_step;
  }
  return std::max(step, list.end_step());
}

void set_segments(SegmentList& list, const std::vector<RecordedSegment>& segments) {
  list.clear_ranges();
  SegmentList::Range* range = nullptr;
  SaveId last;
  for (const auto& [id, first_step, last_step] : segments) {
    const uint64_t interval = id.step - last.step;
    const auto offset = static_cast<int64_t>(first_step - id.step);
    if (range != nullptr && id.epoch == last.epoch && offset == range->offset() &&
        (range->further() == 0 || range->interval() == interval)) {
      range->set_interval(interval);
      range->set_further(range->further() + 1);
    } else {
      range = list.add_ranges();
      range->set_first_step(id.step);
      range->set_epoch(id.epoch);
      range->set_offset(offset);
    }
    last = id;
  }
}

void list_segment(SegmentList& list, uint64_t run, const RecordedSegment& segment, bool has_rows) {
  std::vector<RecordedSegment> segments = segments_in(list, run, 0, segment.first_step);
  const uint64_t end = list.end_step();
  // Steps that were passed over get a segment that nobody has, so they count as lost and not as empty.
  if (end != 0 && end < segment.first_step)
    segments.push_back({{run, end, UINT64_MAX, /*is_recording=*/true}, end});
  if (has_rows) segments.push_back(segment);
  std::ranges::copy(segments_in(list, run, segment.last_step + 1), std::back_inserter(segments));
  set_segments(list, segments);
  if (end == 0) list.set_first_step(segment.first_step);
  list.set_end_step(std::max(end, segment.last_step + 1));
}

void take_lacking(SegmentList& list, const SegmentList& other, uint64_t run, const IsWhole& is_whole) {
  for (const RecordedSegment& own : segments_in(list, run)) {
    if (is_whole(own.id)) continue;
    for (const RecordedSegment& offered : segments_in(other, run, own.first_step, own.last_step + 1)) {
      // One that was recomputed has superseded the earlier one, and its replicas may yet have to join.
      if (is_whole(offered.id) || offered.id.epoch > own.id.epoch) list_segment(list, run, offered);
    }
  }
}

}  // namespace halo
