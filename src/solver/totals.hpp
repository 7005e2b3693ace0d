// The few numbers that all nodes must agree on after a cycle, and the reduction that gives them to all.
#pragma once

#include <array>
#include <vector>

#include "agents/exact_total.hpp"
#include "solver/mail.hpp"
#include "solver/task.hpp"

namespace halo {

/// docs/solver.md says what each is. None depends on the order in which parts are merged.
struct Totals {
  enum Sum : uint8_t { supply, demand, slope, curvature, overlap, sum_count };
  enum Maximum : uint8_t { largest, change, last_change, highest, excess, faintness, maximum_count };

  std::array<ExactTotal, sum_count> sums;
  std::array<double, maximum_count> maxima{};

  void merge(const Totals& other);
};

/// What a survey of the equations finds. Each is a maximum over the voxels, and the first four are 0 or 1.
struct Findings {
  enum Maximum : uint8_t {
    grown,      ///< a voxel was found to have a way out, in the last pass
    sealed,     ///< a voxel exchanges with no other, or has no way out
    removes,    ///< a voxel loses substance other than to its neighbours
    piles_up,   ///< a voxel has no way out, but gains or loses
    enclosed,   ///< the diagonal, among voxels with no way out
    fastest,    ///< the diffusive part of the diagonal
    slowest,    ///< 1 / the diagonal, where that is not 0
    retention,  ///< the diagonal over the removal, among voxels with a way out
    jump,  ///< of values across an open face, among voxels with no way out. Only GridSurvey::find_jump sets
           ///< it
    maximum_count
  };

  std::array<double, maximum_count> maxima{};

  void merge(const Findings& other);
};

/// How much of a treatment falls on a substance's fixed voxels, and how much on the others.
struct Dose {
  ExactTotal in_fixed, in_others;

  void merge(const Dose& other);
};

struct Greatest {
  double value = 0;

  void merge(const Greatest& other);
};

/// Turns each node's part into the whole. `nodes`, which include this one, form a tree in groups of
/// `fan_out`. The top group all tell each other, so up to `fan_out` nodes take one round, and each further
/// level two more. `Numbers` is one of the above.
template <class Numbers>
Task all_reduce(Mail& mail, const std::vector<NodeIndex>& nodes, size_t fan_out, Numbers& numbers);

}  // namespace halo
