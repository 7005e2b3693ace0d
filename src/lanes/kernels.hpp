// The loops that move the fields of 16 agents between columns and cells, for AVX2 and for AVX-512.
#pragma once

#include "lanes/transfer.hpp"

namespace halo::on_lanes {

/// A group's columns are asked for while the group this many before it is stepped.
inline constexpr size_t groups_ahead = 2;

/// The columns of one group of slots, from its first.
struct GroupColumns {
  const Id* ids = nullptr;
  const std::byte* positions = nullptr;
  const std::byte* visible = nullptr;  ///< the generation that is read
  detail::Columns written;
  uint32_t visible_bytes = 0, cold_bytes = 0, hot_words = 0;
};

/// What it takes to follow links to one kind.
struct LinkTarget {
  const Moves* moves = nullptr;
  detail::Crowd crowd;
  uint32_t visible_bytes = 0;
  uint32_t choice = 0;  ///< the top two bits of the words that lead there
  /// A link is whole if its squared length is below the first, and no more than the second.
  double radius_squared = 0, longest_squared = 0;
  /// In fixed point, a link is whole and crosses no wall if it is no longer than this along each axis.
  uint32_t plainly_near = 0;
};

struct Kernels {
  /// Fills the cells of a rule's own agents, except their link words and `has_messages`.
  void (*load)(const Moves& moves, const GroupColumns& group, const detail::Space& space,
               Cell* cells) = nullptr;
  /// Stores the fields of the lanes in `kept`, and the targets of all.
  void (*store)(const Moves& moves, const GroupColumns& group, Bits present, Bits kept, Cell* cells,
                detail::Outcomes& outcomes, size_t first) = nullptr;
  /// Returns the lanes whose words are unknown_link.
  Bits (*load_links)(const Cell& words, Cell& cell) = nullptr;
  /// Asks for what is at the ends of the links of a group that is soon to be stepped, from slot `first`. They lead into `crowd`, its own.
  void (*prefetch_linked)(const Cell& words, uint32_t first, const detail::Crowd& crowd, size_t position_bytes, size_t visible_bytes) = nullptr;
  /// Fills `cells` with what is at the ends of the links of the frame's active and live lanes.
  void (*follow)(const LinkTarget& target, const Cell& words, const detail::Space& space, Frame& frame,
                 Cell* cells) = nullptr;
  /// For `groups` times 16 slots, whose cells are `stride` apart.
  void (*gather)(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                 const uint32_t* slots, size_t groups, Cell* cells, size_t stride) = nullptr;
  /// Returns the lanes whose sums are bad.
  Bits (*load_sums)(const detail::ExactSum* sums, double quantum, Cell* cells) = nullptr;
  /// Puts word i of each lane in cell i.
  void (*load_random_words)(const detail::RandomWords* words, Cell* cells) = nullptr;
};

/// `simd` is not scalar.
const Kernels& kernels_for(Simd simd);

}  // namespace halo::on_lanes
