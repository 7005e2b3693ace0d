#include "recording/segments.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace halo {
namespace {

constexpr uint64_t run = 7;

RecordedSegment segment_of(uint64_t first, uint64_t last, uint64_t epoch) {
  return {{run, first, epoch, /*is_recording=*/true}, first, last};
}

bool is_not_of_epoch_one(const SaveId& id) { return id.epoch != 1; }

TEST(Segments, EachStepIsServedByTheLastSegmentThatWasListedWithIt) {
  std::mt19937_64 random(1);
  SegmentList list;
  std::map<uint64_t, SaveId> wanted;
  for (uint64_t round = 0; round < 500; ++round) {
    const uint64_t first = random() % 3 == 0 ? random() % (list.end_step() + 1) : list.end_step();
    const RecordedSegment added = segment_of(first, first + random() % 3, 1 + round / 20);
    list_segment(list, run, added);
    for (uint64_t step = first; step <= added.last_step; ++step) wanted[step] = added.id;

    std::map<uint64_t, SaveId> served;
    for (const auto& [id, from, to] : segments_in(list, run)) {
      for (uint64_t step = from; step <= to; ++step) ASSERT_TRUE(served.emplace(step, id).second);
    }
    ASSERT_EQ(served, wanted);
  }
}

TEST(Segments, TheListOfRegularSavesDoesNotGrowAlthoughMostHaveNoRows) {
  SegmentList list;
  for (uint64_t save = 10; save <= 20'000; save += 10)
    list_segment(list, run, segment_of(list.end_step(), save, 1), /*has_rows=*/save % 50 == 0);
  EXPECT_EQ(segments_in(list, run).size(), 400);
  EXPECT_LT(list.ByteSizeLong(), 20);
}

TEST(Segments, StepsThatWerePassedOverAreLostAndNotEmpty) {
  SegmentList list;
  list_segment(list, run, segment_of(0, 9, 2));
  list_segment(list, run, segment_of(20, 29, 2));
  const auto is_stored = [](const SaveId& id) { return id.epoch == 2; };
  EXPECT_EQ(first_lacking(list, run, 0, is_stored), 10);
  EXPECT_EQ(first_lacking(list, run, 15, is_stored), 15);
  EXPECT_EQ(first_lacking(list, run, 20, is_stored), 30);
}

TEST(Segments, AnotherHistoryFillsInOnlyWhatIsLost) {
  SegmentList own, other;
  list_segment(own, run, segment_of(0, 9, 2));
  list_segment(own, run, segment_of(10, 19, 1));
  list_segment(other, run, segment_of(0, 40, 3));
  take_lacking(own, other, run, is_not_of_epoch_one);
  EXPECT_EQ(segments_in(own, run), (std::vector{segment_of(0, 9, 2), {segment_of(0, 40, 3).id, 10, 19}}));
}

TEST(Segments, ADamagedListIsRefused) {
  SegmentList list;
  list_segment(list, run, segment_of(5, 9, 1));
  list.add_ranges()->set_first_step(5);
  EXPECT_THROW(segments_in(list, run), Corrupt);
}

}  // namespace
}  // namespace halo
