// Replays the speeds of 64 real machines in the toy cluster of the unit tests. See ../scaling.md.
//
//   g++ -std=c++20 -O2 -Iinclude -Isrc -Itests journal/experiments/speed_traces.cpp
//       tests/unit/balance/toy_cluster.cpp src/{balance,space}/*.cpp build/src/libhalo_base.a -lfmt -lspdlog
//   ./a.out [PART OF A SCENARIO'S NAME] < bench/results/speeds-64.csv
#include <fmt/core.h>

#include <iostream>
#include <sstream>
#include <string>

#include "unit/balance/scenarios.hpp"

using namespace halo;
using namespace halo::scenarios;

namespace {

constexpr double sample_seconds = 2, usual_ms = 120;
constexpr double mean_spell_seconds = 300;  // assumed: the traces last only a minute
constexpr int seeds = 6;

using Trace = std::vector<double>;

std::vector<Trace> read_traces() {
  std::vector<Trace> traces;
  std::string line, cell;
  std::getline(std::cin, line);
  while (std::getline(std::cin, line)) {
    std::istringstream cells(line.substr(line.find(',') + 1));
    traces.emplace_back();
    while (std::getline(cells, cell, ',')) traces.back().push_back(std::stod(cell) / usual_ms);
  }
  return traces;
}

/// Each node plays a trace forwards and backwards, from a random place, and now and then takes another.
std::vector<Trace> deal(std::vector<Trace> traces, size_t nodes, uint64_t seed) {
  std::mt19937_64 random(seed);
  std::ranges::shuffle(traces, random);
  const size_t length = traces[0].size();
  std::vector<Trace> dealt(nodes);
  for (size_t node = 0; node < nodes; ++node) {
    size_t which = node % traces.size();
    for (size_t at = random() % (2 * length); dealt[node].size() < 2000; at = (at + 1) % (2 * length)) {
      if (random() % static_cast<size_t>(mean_spell_seconds / sample_seconds) == 0)
        which = random() % traces.size();
      dealt[node].push_back(traces[which][std::min(at, 2 * length - 1 - at)]);
    }
  }
  return dealt;
}

ToyCluster lasting(ToyCluster cluster, uint64_t steps, double seconds_per_byte) {
  cluster.steps = steps;
  cluster.seconds_per_byte = seconds_per_byte;
  cluster.lead_steps = 4 + std::bit_width(cluster.nodes.size());
  cluster.noise_steps = 2;
  return cluster;
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<Trace> traces = read_traces();
  const std::vector<std::pair<std::string, ToyCluster>> scenarios{
      {"8, 400 steps", lasting(even(8, 240), 400, 13e-9)},
      {"64, 400 steps", lasting(even(64, 480), 400, 13e-9)},
      {"64, 2,000 steps", lasting(even(64, 480), 2000, 13e-9)},
      {"216, 400 steps", lasting(even(216, 720), 400, 13e-9)},
      {"64 small, 2,400 steps", lasting(even(64, 240), 2400, 13e-9)},
      {"27 tumour", lasting(tumour(27, 360, 120), 2000, 13e-9)},
      {"8, quick network", lasting(even(8, 200), 1000, 2e-9)},
      {"64, quick network", lasting(even(64, 480), 1000, 2e-9)},
  };
  fmt::print(
      "| Scenario | Off, ms a step | On | Median imbalance | Moves | Hand-over % | GB moved | Boxes |\n");
  for (auto [name, cluster] : scenarios) {
    if (count > 1 && name.find(arguments[1]) == std::string::npos) continue;
    double off = 0, on = 0, imbalance = 0, moves = 0, handing = 0, bytes = 0, boxes = 0;
    for (int seed = 1; seed <= seeds; ++seed) {
      cluster.slowness = [dealt = deal(traces, cluster.nodes.size(), seed)](NodeIndex node, double seconds) {
        const double at = seconds / sample_seconds;
        const auto sample = static_cast<size_t>(at);
        return std::lerp(dealt[node].at(sample), dealt[node].at(sample + 1), at - sample);
      };
      ToyCluster still = cluster;
      still.planners = {};
      if (name.find("tumour") == std::string::npos) off += still.run(seed).seconds;
      const ToyCluster::Result run = cluster.run(seed);
      on += run.seconds;
      imbalance += run.imbalance(0.5);
      moves += run.move_steps.size();
      handing += run.hand_over_seconds;
      bytes += run.bytes_moved;
      boxes += run.layout.tree.branches().size() / 2 + 1;
    }
    const double to_ms = 1e3 / seeds / cluster.steps;
    fmt::print("| {} | {:.1f} | {:.1f} | {:.3f} | {:.1f} | {:.1f} | {:.1f} | {:.0f} |\n", name, to_ms * off,
               to_ms * on, imbalance / seeds, moves / seeds, 100 * handing / on, bytes / seeds / 1e9,
               boxes / seeds);
  }
}
