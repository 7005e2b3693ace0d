// An agent's name for life. It says nothing about where the agent is, or which node holds it.
#pragma once

#include <compare>
#include <cstdint>

namespace halo {

/// Ordered as one 128-bit number. The default value is no agent's id, and tests as false.
struct Id {
  uint64_t high = 0, low = 0;

  constexpr explicit operator bool() const { return (high | low) != 0; }
  friend constexpr auto operator<=>(const Id&, const Id&) = default;
};

/// A field that holds the id of an agent of one of these kinds, or no id. Self::follow goes to that agent. It
/// is saved, exported and digested as the Id that it is.
template <class... Kinds>
struct Link : Id {
  static_assert(sizeof...(Kinds) != 0,
                "a Link names the kinds that it may lead to, as in Link<Segment, Soma>");

  constexpr Link() = default;
  constexpr Link(Id id) : Id(id) {}  // NOLINT(google-explicit-constructor)
};

}  // namespace halo
