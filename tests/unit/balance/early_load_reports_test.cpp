// A run's first steps are short, and their times say little. The balancer must not be misled for long.
#include <gtest/gtest.h>

#include "unit/balance/scenarios.hpp"

namespace halo {
namespace {

using namespace scenarios;

/// Eight equal regions, each of which takes 60 ms for a step.
struct EqualRegions {
  const Layout layout = equal_boxes(cube(200), 8);

  /// The first node takes `factor` times as long.
  LoadReport load_report(uint64_t step, double factor) const {
    LoadReport load_report{.step = step, .steps = 4, .run_ahead_steps = 8, .steps_left = 1000};
    for (const Box& region : layout.regions()) {
      LoadPatch patch{crowd(region, 1e6, load_report.summaries.empty() ? factor : 1)};
      patch.counts.of[0] = 1e6;
      load_report.summaries.push_back({{patch}});
    }
    return load_report;
  }
};

TEST(EarlyLoadReports, AMachineThatStandsStillInTheFirstKeepsItsRegion) {
  const EqualRegions regions;
  Balancer balancer(std::vector<Capacity>(8), {.seconds_per_byte = MovePrice::over_network});
  EXPECT_FALSE(balancer.advise(regions.layout, regions.load_report(4, 20)).move);
  for (uint64_t step = 8; step < 100; step += 4)
    EXPECT_FALSE(balancer.advise(regions.layout, regions.load_report(step, 1)).move) << step;
}

TEST(EarlyLoadReports, ACostThatOutlastsTheFirstIsSharedOut) {
  const EqualRegions regions;
  Balancer balancer(std::vector<Capacity>(8), {.seconds_per_byte = MovePrice::over_network});
  balancer.advise(regions.layout, regions.load_report(4, 20));
  EXPECT_TRUE(balancer.advise(regions.layout, regions.load_report(8, 20)).move);
}

TEST(EarlyLoadReports, AMachineThatTheyRatedFarOffIsTimedAgain) {
  for (const auto& [first, second] : {std::pair(2.4, 0.8), {0.42, 1.2}}) {
    const EqualRegions regions;
    Balancer balancer(std::vector<Capacity>(8), {.may_move = false});
    balancer.advise(regions.layout, regions.load_report(4, first));
    balancer.advise(regions.layout, regions.load_report(8, second));
    for (uint64_t step = 12; step < 100; step += 4)
      balancer.advise(regions.layout, regions.load_report(step, 1));
    const std::vector<double> slowness = balancer.speeds().usual_slowness();
    EXPECT_NEAR(slowness[0] / slowness[1], 1, 0.1) << first;
  }
}

TEST(EarlyLoadReports, AMachineThatWasSlowInThemGetsItsShareBack) {
  for (const double slowness : {1.8, 2.4}) {
    ToyCluster cluster = even(16, 300);
    cluster.run_ahead_steps = 16;
    cluster.recorded_slowness.assign(16, std::vector<double>(cluster.steps, 1));
    std::fill_n(cluster.recorded_slowness[5].begin(), 80, slowness);
    const ToyCluster::Result run = cluster.run();
    EXPECT_LT(run.move_steps.at(0), 100U);
    EXPECT_GT(volume_of(run.layout, 5) * 16 / (300 * 300 * 300), 0.82) << slowness;
  }
}

// A move's price grows with the tissue, so one that is put off never seems to be due.
TEST(EarlyLoadReports, DoNotPutOffTheSizingOfMachinesUnderAGrowingTissue) {
  ToyCluster cluster = on_recorded_machines(even(64, 480), "cortex_e");
  cluster.seconds_per_byte = 6e-9;
  cluster.crowds = [](double step) {
    Loads strips;
    for (double strip = 0; strip < 8; ++strip) {
      const double density = 1 + std::min(1.0, step / 300) * (0.5 - std::abs(strip - 3.5) / 4);
      const double agents = density * (16e3 + 20e3 * step * step / (step + 260));
      strips.push_back(crowd({{60 * strip, 0, 0}, {60 * strip + 60, 480, 480}}, agents, 3));
    }
    return strips;
  };
  const ToyCluster::Result run = cluster.run();
  cluster.balances = false;
  EXPECT_LT(run.seconds, 0.86 * cluster.run().seconds);
}

}  // namespace
}  // namespace halo
