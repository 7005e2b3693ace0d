// Solves equations that are too many for elimination.hpp, however much their rates differ.
//
// Eliminating a voxel links all its neighbours to each other. Here each is linked to just one or two with
// stronger links, drawn so that the mean is right (Gao, Kyng and Spielman, arXiv:2303.00709). Links then
// never grow in number, and the result is near enough to correct a guess with, again and again.
//
// A residual is kept as a flow along each link, and never as a sum in a voxel. So the rounding error of the
// flows within a chamber adds nothing to the chamber as a whole, and cannot hide the faintest leak.
#pragma once

#include <vector>

#include "numerics/substance_rule.hpp"

namespace halo {

/// Gains are scaled to about 1. What underflows is then negligible beside a pivot of this size.
inline constexpr double least_pivot = 0x1p-500;

/// Voxels are numbered in the order in which they are eliminated. Each has a way out.
struct LinkedEquations {
  struct Link {
    uint32_t earlier = 0, later = 0;
    double rate = 0;
  };

  std::vector<double> gains, removals;
  std::vector<Link> links;
};

/// Throws ModelFailure, for the step that reads `state`, if a number leaves the range of doubles, or if the
/// corrections do not end.
std::vector<double> solve_by_incomplete_elimination(const SubstanceRule& rule, uint64_t state,
                                                    const LinkedEquations& equations);

}  // namespace halo
