// A cluster in which nothing is stepped: times and bytes follow from a density that a scenario gives.
#pragma once

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>
#include <vector>

#include "balance/balancer.hpp"
#include "balance/first_layout.hpp"
#include "balance/loads.hpp"
#include "unit/balance/worlds.hpp"

namespace halo {

/// Boxes that may overlap. The work is that of 60 ns an agent, times `cost`.
inline Load crowd(const Box& box, double agents, double cost = 1) {
  return {box, 60e-9 * cost * agents, 300 * agents, agents};
}

struct ToyCluster {
  double side = 120;
  std::vector<Capacity> nodes = std::vector<Capacity>(27);
  std::function<Loads(double step)> crowds;
  uint64_t steps = 2000;
  uint64_t run_ahead_steps = 4;     ///< from a load report to the first step that it can change
  std::vector<double> true_speeds;  ///< hidden from the balancer; all 1 if empty
  std::vector<std::vector<double>> recorded_slowness;  ///< if given, a factor for each node and step
  double noise = 0.03;                                 ///< of each node's time
  double noise_steps = 10;                             ///< for how long the noise is correlated
  size_t wanderers = 0;            ///< the first nodes, which also slow by up to 1.8 times, and recover
  double seconds_per_byte = 2e-9;  ///< sent or received in a hand-over
  bool work_is_in_pairs = false;   ///< otherwise only agents are counted, however costly they are
  bool balances = true;

  struct Result {
    double seconds = 0, hand_over_seconds = 0, bytes_moved = 0;
    double ghost_share = 0;          ///< of the work, over the run
    double fill = 0;                 ///< the most of any node at any time, bytes in transit included
    std::vector<double> imbalances;  ///< of each step, without the noise
    std::vector<uint64_t> move_steps;
    uint64_t bytes_needed = 0;
    Layout layout;

    double imbalance(double quantile) const {
      std::vector<double> sorted = imbalances;
      std::ranges::sort(sorted);
      return sorted[static_cast<size_t>(quantile * (sorted.size() - 1))];
    }
  };

  Result run(uint64_t seed = 1) const;
};

}  // namespace halo
