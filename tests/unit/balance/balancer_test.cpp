#include "balance/balancer.hpp"

#include <gtest/gtest.h>

#include "unit/balance/scenarios.hpp"

namespace halo {
namespace {

using namespace scenarios;

double last_imbalance(const ToyCluster::Result& run) { return run.imbalances.back(); }

ToyCluster with_memory(ToyCluster cluster, uint64_t bytes) {
  for (Capacity& node : cluster.nodes) node.memory_bytes = bytes;
  return cluster;
}

/// The plans of a real run are about 16 steps ahead of a load report, and about 4 while the balancer is
/// pressed.
class BalancerWithRunAheadWindow : public testing::TestWithParam<uint64_t> {
 protected:
  static ToyCluster led(ToyCluster cluster) {
    cluster.run_ahead_steps = GetParam();
    return cluster;
  }
};
INSTANTIATE_TEST_SUITE_P(, BalancerWithRunAheadWindow, testing::Values(4, 16),
                         testing::PrintToStringParamName());

TEST_P(BalancerWithRunAheadWindow, FollowsATumourCheaply) {
  ToyCluster cluster = led(tumour());
  const ToyCluster::Result run = cluster.run();
  EXPECT_LT(run.imbalance(0.5), 1.10);
  EXPECT_LT(run.imbalance(0.99), 1.5);
  EXPECT_LT(run.hand_over_seconds, 0.05 * run.seconds);
  cluster.balances = false;
  EXPECT_GT(cluster.run().seconds, 4 * run.seconds);
}

TEST_P(BalancerWithRunAheadWindow, FollowsAMovingHotSpot) {
  EXPECT_LT(led(hot_spot()).run().imbalance(0.5), 1.15);
}

TEST_P(BalancerWithRunAheadWindow, CutsASheetInEmptySpaceIntoCompactRegions) {
  const ToyCluster::Result run = led(sheet()).run();
  EXPECT_LT(run.imbalance(0.5), 1.10);
  EXPECT_LT(run.ghost_share, 0.08);
}

TEST_P(BalancerWithRunAheadWindow, FindsAndSharesOutWhatGrowsFromOneCell) {
  EXPECT_LT(last_imbalance(led(one_cell()).run()), 1.5);
}

TEST_P(BalancerWithRunAheadWindow, RecoversSoonFromACollapse) {
  const ToyCluster::Result run = led(collapse()).run();
  EXPECT_GT(run.imbalances[500], 7);
  EXPECT_LT(run.imbalances[650], 1.25);
}

TEST_P(BalancerWithRunAheadWindow, CountsTimeAndNotAgents) {
  ToyCluster cluster = led(even());
  const Load corner = spheres(40);
  cluster.crowds = [=](double) { return Loads{spheres(120), {corner.box, 4 * corner.work}}; };
  const ToyCluster::Result run = cluster.run();
  EXPECT_GT(run.imbalances[0], 4);
  EXPECT_LT(run.imbalances[300], 1.15);
}

TEST_P(BalancerWithRunAheadWindow, EvensOutSlowMachinesEarly) {
  for (const double speed : {1 / 1.3, 0.5}) {
    ToyCluster cluster = led(even());
    cluster.true_speeds.assign(27, 1);
    cluster.true_speeds[3] = cluster.true_speeds[13] = speed;
    const ToyCluster::Result run = cluster.run();
    EXPECT_LT(run.imbalances[200], 1.15) << speed;
    EXPECT_LT(last_imbalance(run), 1.07) << speed;
  }
}

// A host takes its time from single threads, so only a part of the region shows it at any moment.
TEST(Balancer, RelievesAMachineWhoseLostTimeFallsOnOtherPatchesInEachLoadReport) {
  Layout layout = equal_boxes(cube(200), 8);
  Balancer balancer(std::vector<Capacity>(8), {.seconds_per_byte = MovePrice::over_loopback});
  for (uint64_t report = 1; report <= 40; ++report) {
    LoadReport load_report{.step = 4 * report, .steps = 4, .run_ahead_steps = 1, .steps_left = 1000};
    for (const Box& region : layout.regions()) {
      const bool is_slow = load_report.summaries.empty();
      std::vector<LoadPatch>& patches = load_report.summaries.emplace_back().patches;
      for (uint64_t part = 0; part < 8; ++part) {
        Box box = region;
        box.low.x = std::lerp(region.low.x, region.high.x, part / 8.0);
        box.high.x = std::lerp(region.low.x, region.high.x, (part + 1) / 8.0);
        patches.push_back({crowd(box, volume(box), is_slow && part == 3 * report % 8 ? 5 : 1)});
        patches.back().counts.of[0] = volume(box);
      }
    }
    if (const std::optional<Move> move = balancer.advise(layout, load_report).move) layout = move->last();
  }
  const std::vector<double> slowness = balancer.speeds().usual_slowness();
  EXPECT_NEAR(slowness[0] / slowness[7], 1.5, 0.1);
  EXPECT_NEAR(volume_of(layout, 0) / volume_of(layout, 7), 1 / 1.5, 0.06);
}

TEST(Balancer, LeavesRoomOnMachinesWhoseSpeedWanders) {
  ToyCluster cluster = unequal(64, 480, 2000);
  const ToyCluster::Result run = cluster.run();
  EXPECT_LT(run.imbalance(0.5), 1.15);
  EXPECT_LT(run.move_steps.size(), 8U);
  cluster.balances = false;
  EXPECT_LT(run.seconds, 0.8 * cluster.run().seconds);
}

TEST_P(BalancerWithRunAheadWindow, DoesNotRelyOnOneMachineThatIsMuchFasterForAWhile) {
  ToyCluster cluster = led(even());
  cluster.steps = 700;
  cluster.recorded_slowness.assign(27, std::vector<double>(cluster.steps, 1));
  std::fill_n(cluster.recorded_slowness[13].begin(), 600, 0.45);
  EXPECT_LT(cluster.run().imbalance(1), 1.15);
}

TEST_P(BalancerWithRunAheadWindow, GivesMoreToAFasterKindOfMachine) {
  ToyCluster cluster = led(even());
  cluster.steps = 400;
  cluster.true_speeds.assign(27, 1);
  std::fill_n(cluster.true_speeds.begin(), 4, 2);
  EXPECT_LT(last_imbalance(cluster.run()), 1.07);
}

TEST(Balancer, GivesMoreToMachinesWithMoreCores) {
  ToyCluster cluster = even(5);
  cluster.nodes[1].threads = 4;
  cluster.nodes[4].threads = 8;
  const ToyCluster::Result run = cluster.run();
  EXPECT_NEAR(volume_of(run.layout, 4) / (120 * 120 * 120), 8.0 / 15, 0.03);
  EXPECT_LT(run.move_steps.at(0), 20U);
  cluster.run_ahead_steps = 16;
  EXPECT_LT(cluster.run().move_steps.at(0), 30U);
}

TEST_P(BalancerWithRunAheadWindow, DoesNotChaseNoise) {
  for (const auto& [noise, noise_steps] : {std::pair(0.03, 10), {0.2, 3}, {0.15, 50}}) {
    ToyCluster cluster = led(even());
    cluster.noise = noise;
    cluster.noise_steps = noise_steps;
    double seconds = 0, seconds_when_off = 0;
    for (uint64_t seed = 1; seed <= 8; ++seed) seconds += cluster.run(seed).seconds;
    cluster.balances = false;
    for (uint64_t seed = 1; seed <= 8; ++seed) seconds_when_off += cluster.run(seed).seconds;
    EXPECT_LT(seconds, 1.01 * seconds_when_off) << noise;
  }
}

TEST_P(BalancerWithRunAheadWindow, DoesNotMoveWhenTooFewStepsAreLeftToRepayIt) {
  ToyCluster cluster = led(even(27, 360));
  cluster.nodes[0].threads = 4;
  cluster.noise = 0;
  cluster.steps = 10'000;
  EXPECT_FALSE(cluster.run().move_steps.empty());
  cluster.steps = 60;
  EXPECT_TRUE(cluster.run().move_steps.empty());
}

TEST_P(BalancerWithRunAheadWindow, ActsBeforeMemoryIsFullEvenIfTimeIsEven) {
  ToyCluster cluster = led(with_memory(even(), 60e6));
  const Load corner = spheres(40);
  cluster.crowds = [=](double step) {
    return Loads{spheres(120), crowd(corner.box, (std::pow(10, step / 2000) - 1) * corner.agents, 1e-3)};
  };
  const ToyCluster::Result run = cluster.run();
  EXPECT_EQ(run.bytes_needed, 0U);
  EXPECT_LT(run.fill, 1);
}

TEST_P(BalancerWithRunAheadWindow, UsesMostOfTheClustersMemoryWhereverGrowthIs) {
  std::mt19937 random(3);
  const auto uniform = [&](double low, double high) { return std::lerp(low, high, random() * 0x1p-32); };
  for (int trial = 0; trial < 40; ++trial) {
    const size_t nodes = 2 + random() % 20;
    const Vec3 centre{uniform(25, 95), uniform(25, 95), uniform(25, 95)};
    const Box box = cube_at(centre, uniform(10, 50));
    const double cost = std::pow(10, uniform(-2, 1)), growth_steps = uniform(200, 1000);
    ToyCluster cluster = led(with_memory(even(nodes), 3000e6 / nodes));
    cluster.steps = 1200;
    cluster.crowds = [=](double step) {
      return Loads{spheres(120), crowd(box, 5e4 * std::pow(100, std::min(step / growth_steps, 1.0)), cost)};
    };
    const ToyCluster::Result run = cluster.run();
    EXPECT_EQ(run.bytes_needed, 0U) << trial;
    EXPECT_LT(run.fill, 1) << trial;
  }
}

TEST_P(BalancerWithRunAheadWindow, GoesOnSheddingWhenTheTrendWouldOverfillTheWholeCluster) {
  for (const size_t nodes : {9, 13, 17, 21}) {
    for (const double growth_steps : {150, 180, 220}) {
      ToyCluster cluster = led(with_memory(even(nodes), 3000e6 / nodes));
      cluster.steps = 400;
      cluster.crowds = [=](double step) {
        const double agents = 5e4 * std::pow(105, std::min(step / growth_steps, 1.0));
        return Loads{spheres(120), crowd(cube_at({50, 60, 70}, 30), agents, 0.05)};
      };
      const ToyCluster::Result run = cluster.run();
      EXPECT_EQ(run.bytes_needed, 0U) << nodes << " nodes, " << growth_steps;
      EXPECT_LT(run.fill, 1) << nodes << " nodes, " << growth_steps;
    }
  }
}

// Half way through a move a node may hold more than at either end, so room must be made early.
TEST_P(BalancerWithRunAheadWindow, IsNotBoxedInByASmallClumpThatGrowsFast) {
  for (const size_t nodes : {14, 17, 18, 20}) {
    for (const double growth_steps : {270, 300, 360}) {
      ToyCluster cluster = led(with_memory(even(nodes), 3000e6 / nodes));
      cluster.steps = 420;
      cluster.crowds = [=](double step) {
        const double agents = 5e4 * std::pow(100, std::min(step / growth_steps, 1.0));
        return Loads{spheres(120), crowd(cube_at({28, 90, 50}, 11), agents, 0.04)};
      };
      const ToyCluster::Result run = cluster.run();
      EXPECT_EQ(run.bytes_needed, 0U) << nodes << " nodes, " << growth_steps;
      EXPECT_LT(run.fill, 1) << nodes << " nodes, " << growth_steps;
    }
  }
}

TEST_P(BalancerWithRunAheadWindow, DoesNotOverfillAFastNodeWithLittleMemory) {
  ToyCluster cluster = led(with_memory(even(8), 200e6));
  cluster.nodes[2] = {.threads = 16, .memory_bytes = 150'000'000};
  const ToyCluster::Result run = cluster.run();
  EXPECT_FALSE(run.move_steps.empty());
  EXPECT_LT(run.fill, 1);
}

TEST_P(BalancerWithRunAheadWindow, SaysWhatIsNeededBeforeTheClusterOverflows) {
  ToyCluster cluster = led(with_memory(tumour(), 28e6));
  for (const bool balancing : {true, false}) {
    cluster.balances = balancing;
    const ToyCluster::Result run = cluster.run();
    EXPECT_GT(run.bytes_needed, 800e6);
    EXPECT_LT(run.fill, 1);
    if (balancing) {
      EXPECT_GT(run.imbalances.size(), 1000U);
    }
  }
}

TEST_P(BalancerWithRunAheadWindow, MovesLittleForOneHotRegionAmongHundreds) {
  ToyCluster cluster = led(with_memory(tumour(216, 720, 120), 1800e6));
  cluster.seconds_per_byte = 5e-9;
  const ToyCluster::Result run = cluster.run();
  EXPECT_LT(run.imbalance(0.5), 1.2);
  EXPECT_LT(run.hand_over_seconds, 0.17 * run.seconds);
  EXPECT_LT(run.bytes_moved, 0.5 * spheres(720).bytes);
}

TEST(Balancer, MakesAMoveOfAFewStepsPriceInOneStep) {
  const std::vector<Capacity> nodes(2);
  const Loads loads{spheres(120)};
  const Layout from = equal_boxes(Domain(cube(120)), 2);
  const Claims claims = even_claims(std::vector<Capacity>{{.threads = 1}, {.threads = 3}}, from, loads);
  const Move move{shift_cuts(from.tree, 2, claims, loads)};
  const double a_step = step_seconds(nodes, from, loads) / most_bytes_carried(from, move, loads);
  const MoveWindow window{loads, loads, 16};
  const auto steps_at = [&](double seconds_per_byte) {
    const Outlook outlook{nodes, window, loads, 1, seconds_per_byte};
    return assess(from, move, outlook).value().move.steps;
  };
  EXPECT_EQ(steps_at(3 * a_step), 1U);
  EXPECT_GT(steps_at(20 * a_step), 3U);
}

TEST(Balancer, FollowsAFastTumourOnASlowNetworkInFewMoves) {
  ToyCluster cluster = with_memory(tumour(64, 480, 160, 400), 2200e6);
  cluster.steps = 400;
  cluster.run_ahead_steps = 16;
  cluster.seconds_per_byte = 13e-9;
  const ToyCluster::Result run = cluster.run();
  EXPECT_LT(run.hand_over_seconds, 0.22 * run.seconds);
  EXPECT_LT(run.seconds, 160);
}

TEST(Balancer, GainsOnTheRecordedSpeedsOfRealMachines) {
  for (const char* trace : {"cortex_a", "cortex_b", "cortex_c", "cortex_d", "spheres_a", "spheres_b"}) {
    ToyCluster cluster = on_recorded_machines(even(64, 480), trace);
    const ToyCluster::Result run = cluster.run();
    EXPECT_LT(run.bytes_moved, 0.5 * spheres(480).bytes) << trace;
    cluster.balances = false;
    EXPECT_LT(run.seconds, cluster.run().seconds) << trace;
  }
}

TEST(Balancer, MovesNoMoreWhenNoisyMachinesStandStillForAMoment) {
  ToyCluster cluster = on_recorded_machines(even(64, 480), "cortex_c");
  const double usual_bytes = cluster.run().bytes_moved;
  for (size_t step = 300; step < 900; step += 150) {
    for (size_t node = 0; node < 3; ++node) cluster.recorded_slowness[step / 20 + node][step] = 50;
  }
  EXPECT_LT(cluster.run().bytes_moved, usual_bytes + 0.02 * spheres(480).bytes);
}

TEST(Balancer, DoesNotRunAwayWhenAPatchyTissueFillsMuchOfTheMemory) {
  ToyCluster cluster = with_memory(on_recorded_machines(patchy_tissue(), "cortex_a"), 750e6);
  const ToyCluster::Result run = cluster.run();
  EXPECT_EQ(run.bytes_needed, 0U);
  EXPECT_LT(run.fill, 1);
  EXPECT_LT(run.hand_over_seconds, 0.15 * run.seconds);
}

/// The limits are those that MoveLimits promises, whatever the speeds do.
void expect_calm(const ToyCluster& cluster) {
  const ToyCluster::Result run = cluster.run();
  EXPECT_EQ(run.bytes_needed, 0U);
  EXPECT_LT(run.fill, 1);
  EXPECT_LT(run.hand_over_seconds, run.seconds / 3);
}

/// The fast machines would take more than their memory holds.
TEST(Balancer, StaysCalmAndWithinMemoryOnEveryRecordedTrace) {
  for (const char* trace :
       {"cortex_a", "cortex_b", "cortex_c", "cortex_d", "cortex_e", "spheres_a", "spheres_b"}) {
    for (const double fill : {0.7, 0.9}) {
      SCOPED_TRACE(testing::Message() << trace << ' ' << fill);
      expect_calm(with_memory(on_recorded_machines(even(64, 480), trace), spheres(480).bytes / 64 / fill));
    }
  }
}

TEST(Balancer, StaysCalmAndWithinMemoryWhenSomeOfManyNodesAreSlowed) {
  std::mt19937 random(11);
  for (const auto& [spell_steps, slowness] :
       {std::pair<size_t, double>{1, 2}, {12, 10}, {50, 2}, {150, 10}}) {
    SCOPED_TRACE(testing::Message() << "for " << spell_steps << " steps, " << slowness << " times");
    ToyCluster cluster = with_memory(tumour(216, 720, 120, 600), spheres(720).bytes / 216 / 0.7);
    cluster.steps = 600;
    cluster.run_ahead_steps = 16;
    cluster.seconds_per_byte = 13e-9;
    cluster.recorded_slowness.resize(216);
    for (std::vector<double>& factors : cluster.recorded_slowness) {
      while (factors.size() < cluster.steps)
        factors.insert(factors.end(), spell_steps, random() % 8 == 0 ? slowness : 1);
    }
    expect_calm(cluster);
  }
}

}  // namespace
}  // namespace halo
