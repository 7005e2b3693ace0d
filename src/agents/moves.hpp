// The end of a move, and the words for a model's mistakes. The engine and the reference share both.
#pragma once

#include <halo/id.hpp>
#include <optional>
#include <string>
#include <string_view>

#include "agents/model.hpp"
#include "base/error.hpp"

namespace halo {

/// 32 hexadecimal digits.
std::string to_string(Id id);

/// The agent to blame, and the state that its step was making.
struct Culprit {
  uint32_t kind = 0;
  Id id;
  uint64_t step = 0;
};

ModelFailure model_failure(const Model& model, const Culprit& culprit, std::string_view what);

/// Call it in a catch block: turns whatever a rule threw into a ModelFailure. Throws OutOfMemory for that.
ModelFailure rule_threw(const Model& model, const Culprit& culprit);

/// Where a move or a birth from `from` towards `target` ends, or nothing if a wall absorbs the agent.
/// Throws ModelFailure if the target is not finite or the move is longer than the model declares.
std::optional<Vec3> end_of_move(const Model& model, const Culprit& mover, Vec3 from, Vec3 target,
                                double longest_move);

}  // namespace halo
