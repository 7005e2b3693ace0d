// Runs code that is written for lanes with symbols in place of numbers.
//
// Such code cannot branch on an agent's values, except through `when`. So one run that enters every body
// shows every field that it can touch. And runs that skip some bodies show whether a body changes anything
// that lanes cannot mask, such as a plain variable: the operations outside that body would then differ.
#pragma once

#include <set>
#include <vector>

#include "lanes/transfer.hpp"

namespace halo::on_lanes {

struct Trace {
  /// The calls of `follow` on one line that lead to one kind.
  struct Follow {
    uint32_t line = 0, kind = 0;
    std::vector<Use> uses;
  };

  std::vector<Use> uses;  ///< for each cell
  std::vector<Follow> follows;
  std::set<uint32_t> followed;  ///< the cells of link words
  uint32_t deepest = 0;         ///< nesting of bodies
  bool uses_clock = false;      ///< if not, this holds for every step of every run
  /// False if it follows another agent's link, for which there is no link word, or if it may draw on
  /// both sides of an operator.
  bool fits_lanes = true;
};

/// For the step of `batch`, of which only the clock is read. After the run that enters all bodies it skips
/// each alone, and then up to `combinations` sets of them. Throws BadInput if what remains is ever different.
Trace trace_rule(const detail::lanes::Rule& rule, const CellMap& map, const World& world,
                 const detail::Batch& batch, uint64_t combinations);

Trace trace_term(const detail::lanes::Term& term, const World& world);

}  // namespace halo::on_lanes
