// Agents' positions as the search reads them: in place, by slot, with the search's marks beside them.
#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "agents/model.hpp"

namespace halo {

using detail::FixedPoint;
using detail::Point;

/// A page is so many aligned slots of one kind. It belongs to one block, or to one peer's ghosts.
inline constexpr uint32_t page_slots = detail::batch_agents;

/// Some slots of one page.
struct PageSlots {
  uint32_t first = 0;  ///< of the page
  std::array<uint64_t, page_slots / 64> bits{};

  void add(uint32_t slot) { bits[slot % page_slots / 64] |= uint64_t{1} << slot % 64; }
  bool has(uint32_t slot) const { return (bits[slot % page_slots / 64] >> slot % 64 & 1) != 0; }
  bool empty() const { return (bits[0] | bits[1] | bits[2] | bits[3]) == 0; }
  size_t count() const {
    return std::popcount(bits[0]) + std::popcount(bits[1]) + std::popcount(bits[2]) + std::popcount(bits[3]);
  }
  /// Calls `visit` with each slot, less `first`.
  [[gnu::always_inline]] void for_each(const auto& visit) const {
    for (uint32_t word = 0; word < bits.size(); ++word) {
      for (uint64_t left = bits[word]; left != 0; left &= left - 1) visit(64 * word + std::countr_zero(left));
    }
  }
};

/// The bits of a position's marks that SearchSource writes. All zeros are safe for any agent.
namespace mark {
/// The agent is within a skin of its anchor, and its extent has the code that it had there.
inline constexpr uint32_t anchored = uint32_t{1} << 30;
/// Six bits hold the extent in ticks, rounded up. 0 stands for any extent.
inline constexpr int extent_shift = 24;
inline constexpr uint32_t largest_extent = 63;
/// The offset from the anchor in ticks: a signed byte for each axis.
inline constexpr uint32_t stray_bits = (uint32_t{1} << extent_shift) - 1;
}  // namespace mark

/// One generation of one kind's positions.
struct Positions {
  const void* column = nullptr;
  double resolution = 0;  ///< of FixedPoints, or 0 for Points
  Vec3 period;

  /// Calls `use` with the column, as a pointer of its true type.
  [[gnu::always_inline]] auto visit(const auto& use) const {
    return resolution != 0 ? use(static_cast<const FixedPoint*>(column))
                           : use(static_cast<const Point*>(column));
  }
  Vec3 at(uint32_t slot) const {
    if (resolution == 0) return static_cast<const Point*>(column)[slot].vector();
    const FixedPoint& point = static_cast<const FixedPoint*>(column)[slot];
    return {resolution * point.x, resolution * point.y, resolution * point.z};
  }
  uint32_t marks(uint32_t slot) const {
    return visit([slot](const auto* points) { return static_cast<uint32_t>(points[slot].marks); });
  }
};

/// A box that may reach round periodic walls.
struct Window {
  Vec3 centre, half;

  bool operator==(const Window&) const = default;
};

}  // namespace halo
