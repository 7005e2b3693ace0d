#include "step/sort_planner.hpp"

#include <gmock/gmock.h>

#include "support/medley_cases.hpp"

namespace halo {
namespace {

using testing::ElementsAre;

/// The states up to `last` in which 100,000 agents are sorted, if each step adds `waste` to their counts.
/// In state 34 a move of the cuts leaves so many slots vacant.
std::vector<uint64_t> sorts(uint64_t first, uint64_t last, const SlotCounts& waste, uint64_t moved = 0) {
  const StepRules rules(medley::Case{"", {}}.load(), Seed{1}, 0, 1, 0);
  SortPlanner planner(rules, first);
  std::vector<SlotCounts> counts(rules.formats.size());
  std::vector<uint64_t> states;
  counts[0] = {.agents = 100'000};
  for (uint64_t state = first + 1; state <= last; ++state) {
    if (moved != 0 && state == 34) planner.note_move(state), counts[0].vacant += moved;
    const bool is_sorted = planner.choose({state - 1}, false)[0];
    counts[0] += waste;
    planner.learn(state, counts);
    if (!is_sorted) continue;
    states.push_back(state);
    counts[0] = {.agents = 100'000};
  }
  return states;
}

TEST(SortPlanner, AKindAtRestIsNeverSorted) { EXPECT_THAT(sorts(0, 3000, {}), ElementsAre()); }

TEST(SortPlanner, NodesThatDifferALittleSortInTheSameStates) {
  EXPECT_THAT(sorts(0, 100, {.unsorted = 1680}), ElementsAre(32, 64, 96));
  EXPECT_THAT(sorts(5, 100, {.unsorted = 2380}), ElementsAre(32, 64, 96));
}

TEST(SortPlanner, AgentsThatAllMoveAreNotSortedForTheSakeOfTheirPairs) {
  EXPECT_THAT(sorts(0, 100, {.turning_fast = 60'000}), ElementsAre());
}

TEST(SortPlanner, WhatAMoveLeavesIsNotTakenToGoOnGrowing) {
  EXPECT_THAT(sorts(0, 100, {.unsorted = 1680}, 4000), ElementsAre(32, 64, 96));
  EXPECT_THAT(sorts(0, 300, {}, 10'000), ElementsAre(64));
  EXPECT_THAT(sorts(0, 100, {}, 60'000), ElementsAre(35));
}

TEST(SortPlanner, VacantSlotsDoNotPileUp) {
  EXPECT_THAT(sorts(0, 5, {.vacant = 90'000, .unsorted = 90'000}), ElementsAre(2, 3, 4, 5));
  EXPECT_THAT(sorts(0, 12, {.vacant = 3000}), ElementsAre(4, 8, 12));
}

}  // namespace
}  // namespace halo
