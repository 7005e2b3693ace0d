// Runs each planner, and all together, on the toy cluster of the unit tests. See ../balancing.md.
//
//   g++ -std=c++20 -O2 -Iinclude -Isrc -Itests journal/experiments/balancers.cpp
//       tests/unit/balance/toy_cluster.cpp src/{balance,space}/*.cpp build/src/libhalo_base.a -lfmt -lspdlog
//   ./a.out [PART OF A SCENARIO'S NAME]
#include <fmt/core.h>

#include <ctime>
#include <string>

#include "unit/balance/scenarios.hpp"

using namespace halo;
using namespace halo::scenarios;

namespace {

/// Two million agents a node, a slow network, and machines that differ.
ToyCluster real_machines(ToyCluster cluster, uint64_t steps, double spread = 1) {
  cluster.steps = steps;
  cluster.seconds_per_byte = 20e-9;
  cluster.noise = 0.08;
  cluster.noise_steps = 20;
  cluster.lead_steps = 13;
  std::mt19937 random(5);
  for (Capacity& node : cluster.nodes) {
    node.memory_bytes = 1800e6;
    cluster.true_speeds.push_back(random() % 4 == 0 ? 1 / spread : 1);
  }
  return cluster;
}

ToyCluster noisy(ToyCluster cluster) {
  cluster.noise = 0.15;
  cluster.noise_steps = 50;
  return cluster;
}

ToyCluster one_slow(ToyCluster cluster) {
  cluster.true_speeds[13] = 0.5;
  return cluster;
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::pair<std::string, ToyCluster>> scenarios{
      {"27 even, noisy", noisy(even())},
      {"27 tumour", tumour()},
      {"27 tumour, noisy", noisy(tumour())},
      {"27 hot spot", hot_spot()},
      {"27 sheet", sheet()},
      {"27 one cell", one_cell()},
      {"27 collapse", collapse()},
      {"27 big, unequal", real_machines(even(27, 360), 2000, 1.3)},
      {"27 big tumour, one slow", one_slow(real_machines(tumour(27, 360, 120), 2000))},
      {"measured 8", unequal(8, 480, 2000)},
      {"measured 64, short", unequal(64, 480, 400)},
      {"measured 64", unequal(64, 480, 2000)},
      {"measured 64, small", unequal(64, 240, 2400)},
      {"measured 216", unequal(216, 720, 2000)},
      {"1000 unequal", real_machines(even(1000, 1200), 2000, 1.3)},
      {"1000 tumour", real_machines(tumour(1000, 1200, 120, 400), 500)},
      {"1000 tumour, unequal", real_machines(tumour(1000, 1200, 120, 400), 500, 1.3)},
      {"1000 hot spot", real_machines(hot_spot(1000, 800, 10'000), 1000)},
      {"1000 sheet", real_machines(sheet(1000, 2400), 2000)},
      {"2000 tumour", real_machines(tumour(2000, 1512, 120), 2000)},
  };
  const std::vector<std::pair<std::string, std::vector<Planner>>> planners{
      {"off", {}},
      {"afresh", {cut_afresh}},
      {"shift", {shift_cuts}},
      {"hand out", {hand_out_boxes}},
      {"all", {shift_cuts, cut_afresh, hand_out_boxes}}};
  fmt::print(
      "| Scenario | Planner | Wall s | Median | p99 | Moves | Hand-over % | GB moved | Ghosts % | Boxes | "
      "Fill | CPU ms |\n");
  for (auto [name, cluster] : scenarios) {
    if (count > 1 && name.find(arguments[1]) == std::string::npos) continue;
    for (const auto& [planner, list] : planners) {
      cluster.planners = list;
      const std::clock_t start = std::clock();
      const ToyCluster::Result run = cluster.run();
      fmt::print(
          "| {} | {} | {} | {:.3f} | {:.2f} | {} | {:.1f} | {:.2f} | {:.1f} | {} | {:.2f} | {:.0f} |\n", name,
          planner, run.bytes_needed != 0 ? "no memory" : fmt::format("{:.1f}", run.seconds),
          run.imbalance(0.5), run.imbalance(0.99), run.move_steps.size(),
          100 * run.hand_over_seconds / run.seconds, run.bytes_moved / 1e9, 100 * run.ghost_share,
          run.layout.tree.branches().size() / 2 + 1, run.fill,
          1e3 * (std::clock() - start) / CLOCKS_PER_SEC / run.surveys);
    }
  }
}
