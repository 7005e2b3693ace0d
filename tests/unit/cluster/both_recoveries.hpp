// For a test of a lost node that has a replacement: it is to hold for a replay and for a rollback.
#pragma once

#include <array>

#include "small_cluster.hpp"

namespace halo {

/// With 0 the model has no longest move, so all nodes roll back.
inline constexpr std::array jumps_of_both_recoveries{"1", "0"};

inline RunDefinition with_jump(RunDefinition definition, const std::string& jump) {
  (*definition.mutable_settings())["jump"] = jump;
  return definition;
}

}  // namespace halo
