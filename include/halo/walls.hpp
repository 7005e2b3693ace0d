// What happens at the edges of the world, to agents and to what diffuses.
#pragma once

#include <array>
#include <cstdint>

namespace halo {

enum class Wall : uint8_t {
  closed,     ///< an agent that would pass it stops on it
  absorbing,  ///< an agent that passes it dies
  periodic,   ///< an agent that passes it comes in at the other side
};

enum class GridWall : uint8_t { no_flux, fixed, periodic };

/// One of the world's six walls.
enum class Face : uint8_t { x_low, x_high, y_low, y_high, z_low, z_high };

/// One value for each axis, or one for all three.
template <class T>
struct PerAxis : std::array<T, 3> {
  constexpr PerAxis(T all) : std::array<T, 3>{all, all, all} {}  // NOLINT(google-explicit-constructor)
  constexpr PerAxis(T x, T y, T z) : std::array<T, 3>{x, y, z} {}
};

}  // namespace halo
