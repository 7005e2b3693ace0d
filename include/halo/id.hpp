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

}  // namespace halo
