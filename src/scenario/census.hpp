// Counts a model's own first state, without keeping it.
#pragma once

#include <chrono>
#include <optional>
#include <vector>

#include "agents/model.hpp"

namespace halo {

/// Of all plots, or of some that were drawn at random.
struct Census {
  uint64_t plots = 0, counted_plots = 0;
  uint64_t occupied_plots = 0;  ///< among the counted
  std::vector<double> of_kinds;
  double agents = 0, sum_of_squares = 0, most_in_a_plot = 0;

  struct Range {
    double low = 0;
    std::optional<double> high;  ///< absent if the sample cannot tell; `low` is then what was counted
  };

  bool is_whole() const { return counted_plots == plots; }
  /// The agents of all plots, if the others are like the counted.
  double scaled() const;
  /// No sample can exclude a colony in plots that it has missed, so only a whole census is sure of its range.
  Range range() const;
};

/// Counts every plot if that takes no longer than `limit`, give or take a plot. Without one it takes 30 s at
/// most, and is content with a good sample of a very large state. Throws if `populate` does.
Census take_census(const Model& model, uint64_t seed, std::optional<std::chrono::seconds> limit,
                   size_t threads);

}  // namespace halo
