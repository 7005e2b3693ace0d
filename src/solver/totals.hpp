// The few numbers that all nodes must agree on after a cycle, and the reduction that gives them to all.
#pragma once

#include <array>
#include <vector>

#include "agents/exact_total.hpp"
#include "solver/mail.hpp"
#include "solver/task.hpp"

namespace halo {

/// docs/semantics.md says what each is. None depends on the order in which parts are merged.
struct Totals {
  enum Sum : uint8_t { supply, demand, slope, curvature, overlap, sum_count };
  enum Maximum : uint8_t { largest, change, last_change, maximum_count };

  std::array<ExactTotal, sum_count> sums;
  std::array<double, maximum_count> maxima{};

  void merge(const Totals& other);
};

/// Turns each node's part into the whole. `nodes`, which include this one, form a tree in groups of
/// `fan_out`. The top group all tell each other, so up to `fan_out` nodes take one round, and each further
/// level two more.
Task all_reduce(Mail& mail, const std::vector<NodeIndex>& nodes, size_t fan_out, Totals& totals);

}  // namespace halo
