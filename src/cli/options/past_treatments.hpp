// Finds a branch that starts too late for its treatment, or for a part of it. A treatment is a call of
// add_agents, change_grid or hold; past_rules.hpp looks for those that rules give.
// See journal/past-treatments.md.
#pragma once

#include <functional>
#include <optional>
#include <span>

#include "agents/chunk.hpp"
#include "agents/model.hpp"

namespace halo::cli {

struct BranchPoint {
  const Model& model;
  const World& origin;  ///< as it was stored, so without functions
  /// Loads the branch's code with the origin's parameters. Empty if those are the branch's own.
  std::function<ModelPtr()> load_control;
  /// As step_missed_by_rules. Empty if the rules cannot be tried.
  std::function<std::optional<uint64_t>()> try_rules;
  bool is_source_edited = false;
  uint64_t step = 0, last_step = 0;
  std::span<const GlobalValue> globals;  ///< of its first state
};

/// Throws BadInput if the branch would have given a dose before its first step that the origin has not, or
/// if their treatments differ only before that step.
void refuse_past_treatment(const BranchPoint& branch);

}  // namespace halo::cli
