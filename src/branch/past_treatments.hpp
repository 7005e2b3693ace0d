// Finds a branch that starts too late for its treatment, or for a part of it. A treatment is a call of
// add_agents, change_grid or hold; past_rules.hpp looks for those that rules give.
//
// A branch passes only if each dose before its first step is known to be its origin's. So a dose is computed
// whole, or else counts as unknown. See journal/past-treatments.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agents/chunk.hpp"
#include "agents/model.hpp"
#include "agents/seed.hpp"

namespace halo {

struct Arm {
  ModelPtr model;
  std::vector<GlobalValue> globals;  ///< of the branch's first state, as this model numbers them
  bool has_functions = true;
};

struct BranchPoint {
  Seed seed;  ///< the origin's
  uint64_t step = 0, last_step = 0;
};

/// Throws BadInput unless the branch's past would have had the origin's doses. `origin` is the branch's code
/// with the origin's parameters, or only its stored schema if it may have had other code.
void refuse_past_treatment(const Arm& branch, const Arm& origin, const BranchPoint& point);

/// Whether two settings of one model differ in when or where it gives a treatment, or ends the run.
bool differ_in_schedule(const Model& one, const Model& other);
/// Whether they differ in that, or are seen to differ in a dose. It needs no state, and proves no likeness.
bool differ_in_treatments(const ModelPtr& one, const ModelPtr& other, const BranchPoint& point);

/// Whether they are seen to make different first states. It holds neither. Of a vast one it tries only a
/// part. `agents` is about how many they make, or nothing to compare only their grids.
bool differ_in_first_state(const Model& one, const Model& other, uint64_t seed,
                           std::optional<uint64_t> agents);

/// How each refusal of a branch names the user's word.
inline constexpr std::string_view give_from_here = "give --from-here (also named --past-treatments)";

/// Throws BadInput, which gives the user's choices for a branch that starts at `step`.
[[noreturn]] void ask_about_past(const std::string& doubt, uint64_t step);

/// Throws BadInput. `giver` acts in `step`, before the branch's `first_step`.
[[noreturn]] void refuse_missed_dose(const std::string& giver, uint64_t step, uint64_t first_step,
                                     bool is_certain = true);

}  // namespace halo
