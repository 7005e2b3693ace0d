// The checks that a healthy run never trips.
#include <gmock/gmock.h>

#include "cluster/coordinator/epochs/ledger.hpp"
#include "cluster/coordinator/epochs/save_schedule.hpp"
#include "cluster/costs.hpp"
#include "cluster/metadata.hpp"

namespace halo {
namespace {

const World world;

StepTotal step(uint64_t number, uint64_t agents, uint64_t births = 0, uint64_t deaths = 0) {
  StepTotal total{{}, Observations(world)};
  total.sum.set_step(number);
  total.sum.set_agents(agents);
  total.sum.set_births(births);
  total.sum.set_deaths(deaths);
  return total;
}

TEST(Ledger, NoticesALostOrDoubledAgent) {
  for (const uint64_t agents : {11, 13}) {
    Ledger ledger({.step = 5, .agents = 10});
    EXPECT_FALSE(ledger.enter(step(5, 10)));
    EXPECT_FALSE(ledger.enter(step(6, 12, 3, 1)));
    EXPECT_THAT(ledger.enter(step(7, agents)).value(), testing::HasSubstr("step 7"));
  }
}

TEST(Ledger, NoticesThatARestoredStateIsNotTheSavedOne) {
  EXPECT_TRUE(Ledger({.step = 5, .agents = 10}).enter(step(5, 9)));
}

TEST(Tree, EveryNodeIsTheChildOfItsParent) {
  constexpr uint32_t nodes = 2000;
  for (NodeIndex node = 0; node < nodes; ++node) {
    EXPECT_THAT(children_of(parent_of(node), nodes), testing::Contains(node));
  }
}

TEST(Tree, AStepIsGivenOutOnlyWhenAllSourcesHaveReportedItInOrder) {
  StepMerger merger(world, 3, {7, 9});
  merger.add(7, step(3, 1));
  merger.add(7, step(4, 1));
  EXPECT_EQ(merger.complete_steps(), 0);
  EXPECT_THROW(merger.add(9, step(4, 2)), Corrupt);
  EXPECT_THROW(merger.add(8, step(3, 2)), Corrupt);
  merger.add(9, step(3, 2));
  const std::vector<StepTotal> complete = merger.take_complete();
  ASSERT_EQ(complete.size(), 1);
  EXPECT_EQ(complete[0].sum.agents(), 3);
}

TEST(Tree, EachStepIsAwaitedFromTheSourcesOfItsTime) {
  StepMerger merger(world, 3, {7, 9});
  merger.change_sources(4, {7, 11});
  merger.add(11, step(4, 8));
  merger.add(7, step(3, 1));
  merger.add(7, step(4, 1));
  EXPECT_EQ(merger.complete_steps(), 0);
  merger.add(9, step(3, 2));
  EXPECT_THROW(merger.add(9, step(4, 2)), Corrupt);
  const std::vector<StepTotal> complete = merger.take_complete();
  ASSERT_EQ(complete.size(), 2);
  EXPECT_EQ(complete[0].sum.agents(), 3);
  EXPECT_EQ(complete[1].sum.agents(), 9);
}

TEST(Costs, QuantilesSurviveMerging) {
  CostSums halves[2];
  for (int millisecond = 1; millisecond <= 1000; ++millisecond) {
    StepSplit split;
    split.set_total(millisecond * 1e-3);
    count_step(halves[millisecond % 2], 5, split);
  }
  add_costs(halves[0], halves[1]);
  const Figures figures = figures_of(halves[0]);
  EXPECT_NEAR(figures.step_ms_p50(), 500, 3);
  EXPECT_NEAR(figures.step_ms_p99(), 990, 5);
  EXPECT_DOUBLE_EQ(figures.step_ms_max(), 1000);
  EXPECT_EQ(figures.updates(), 5000);
}

TEST(Metadata, OneThatIsCutShortOrOfAnotherVersionIsRefused) {
  Metadata metadata;
  metadata.set_epoch(9);
  std::string value = encode_metadata(metadata);
  EXPECT_EQ(decode_metadata(value).epoch(), 9);
  EXPECT_THROW(decode_metadata(value.substr(0, value.size() - 1)), Corrupt);
  ++value[0];
  EXPECT_THROW(decode_metadata(value), Corrupt);
}

}  // namespace
}  // namespace halo
