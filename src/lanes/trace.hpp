// Runs code that is written for lanes with symbols in place of numbers.
//
// Such code cannot branch on an agent's values, except through `when`. So one run that enters every body
// shows every field that it can touch. That run also proves that no body changes what lanes cannot mask, such
// as a plain variable: shared memory is read-only, nothing is allocated, and each body leaves the stack as it
// found it. Code without that proof, or whose trace crashes or would initialise a static, is run singly.
// See journal/proving-lanes.md.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <string>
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
  bool awaits_seed = false;     ///< it was cut short where the rule read a seed that is not known yet
  uint64_t operations = 0;
  const char* obstacle = nullptr;  ///< the first reason for which it cannot run on lanes
  std::optional<detail::lanes::Site> site_of_obstacle;

  bool fits_lanes() const { return obstacle == nullptr; }
  /// Completes "it cannot run on lanes, since".
  std::string reason() const;
};

/// Runs a function while the model that is being loaded is read-only.
using WhileFrozen = std::function<void(const std::function<void()>&)>;

/// For the step of `batch`, of which only the clock is read. Throws BadInput if a body changes a plain
/// variable, and the rest of the rule is then seen to differ.
Trace trace_rule(const detail::lanes::Rule& rule, const CellMap& map, const World& world,
                 const detail::Batch& batch, bool knows_seed = true);

Trace trace_term(const detail::lanes::Term& term, const World& world);

/// Call it whenever a model's code allocates.
void note_allocation();

}  // namespace halo::on_lanes
