// For generated models, which have one form of a rule for one agent and another for 16.
#pragma once

#include <type_traits>

#include "halo/lanes.hpp"

namespace halo::lanes {

/// The whole body of a rule. `plain` takes a Self<Kind>, and is what the rule means. `wide` takes `auto&
/// self`, and must do the same for each agent that does not leave the lanes. Nodes compare a sample.
template <class Kind, class Target>
void in_two_forms(AgentsOnLanes<Kind, Target>& self, const auto& plain, const auto& wide) {
  if constexpr (detail::lanes::is_one_lane<Target>) {
    self.rarely(true, plain);
  } else {
    wide(self);
  }
}

/// What self.each is in a rule, for a term: a variable for each pair, which starts with this value.
template <class SelfKind, class OtherKind, class Real, class Target, class T>
auto each(const Pairs<SelfKind, OtherKind, Real, Target>&, const T& value) {
  if constexpr (std::is_arithmetic_v<T> || std::is_same_v<T, Vec3> || std::is_same_v<T, Vec3f>) {
    return detail::lanes::Mirror<T, Target>(value);
  } else {
    return value;
  }
}
template <class SelfKind, class OtherKind, class Real, class T>
T each(const Pair<SelfKind, OtherKind, Real>&, const T& value) {
  return value;
}

}  // namespace halo::lanes
