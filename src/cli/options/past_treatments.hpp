// Finds a branch that would be its own control: it differs from its origin in a treatment, but that one lies
// before its first step. A treatment is a call of add_agents, change_grid or hold. Rules are not looked at.
// See journal/past-treatments.md.
#pragma once

#include <functional>
#include <span>

#include "agents/chunk.hpp"
#include "agents/model.hpp"

namespace halo::cli {

struct BranchPoint {
  const Model& model;
  const World& origin;  ///< as it was stored, so without functions
  /// Loads the branch's code with the origin's parameters. Empty if those are the branch's own.
  std::function<ModelPtr()> load_control;
  bool is_source_edited = false;
  uint64_t step = 0, last_step = 0;
  std::span<const GlobalValue> globals;  ///< of its first state
};

/// Throws BadInput if the branch's treatments differ from the origin's before its first step, and not after.
void refuse_past_treatment(const BranchPoint& branch);

}  // namespace halo::cli
