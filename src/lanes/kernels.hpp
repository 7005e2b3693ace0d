// The loops that move the fields of 16 agents between columns and cells, for AVX2 and for AVX-512.
#pragma once

#include "lanes/transfer.hpp"

namespace halo::on_lanes {

/// The columns of some neighbouring slots, from the first.
struct SlotRange {
  uint32_t first = 0;
  size_t count = 0;
  detail::Crowd read;
  detail::Columns written;
};

/// All that it takes to load and store the groups of one batch.
struct BatchTransfer {
  const Transfer* moves = nullptr;
  SlotRange now, next;
  const detail::Crowd* linked = nullptr;  ///< the kind's own crowd, if its links may lead there
  const void* next_positions = nullptr;   ///< Batch::next_positions, or else any that are in the cache
  const detail::SlotState* states = nullptr;
  detail::Outcomes* outcomes = nullptr;
  detail::Space space;
  bool needs_positions = false;  ///< in own::position, and not only as the first targets
  size_t position_bytes = 0, visible_bytes = 0, cold_bytes = 0, hot_words = 0, link_words = 0;
  /// Columns that no link leads into are asked for only so many agents ahead, so that they stay in the
  /// nearest cache.
  size_t lead = detail::batch_agents;
  /// A cache line of hot words is compared before it is stored. If it is left as it is, it need not go back
  /// to memory.
  bool skips_unchanged_lines = false;
  /// If false, whoever calls Movers::load asks for hot_ahead().
  bool asks_for_hot = true;

  /// Those of the batch that holds the group `lead` ahead.
  const detail::Columns& soon(size_t first) const {
    return (first + lead < detail::batch_agents ? now : next).written;
  }
  /// That group's hot words.
  const Cell* hot_ahead(size_t first) const {
    return reinterpret_cast<const Cell*>(soon(first).hot + (first + lead) % detail::batch_agents * hot_words);
  }
};

/// What it takes to follow links to one kind.
struct LinkTarget {
  static constexpr uint32_t scratch_cells = 3;  ///< just before those that are filled

  uint32_t line = 0, kind = 0;
  const Moves* moves = nullptr;
  detail::Crowd crowd;
  detail::Space space;
  uint32_t visible_bytes = 0;
  uint32_t first_word = 0;  ///< that of slot 0
  /// A link is whole if its squared length is below the first, and no more than the second.
  double radius_squared = 0, longest_squared = 0;
  /// A link is short enough, and crosses no wall, if the squares of its differences add up to less. In fixed
  /// point those are in units, modulo 2^32, and are added as floats.
  double plainly_near = 0;
  bool suits_one_lane = false;  ///< only whole words of the visible fields are read
  uint32_t last_slot = (detail::unknown_link & detail::link_slot_mask) - 1;  ///< that a word can hold
};

struct Movers {
  /// Fills the cells and Frame::live for the group from agent `first`. Returns the lanes that have an unknown
  /// link.
  Bits (*load)(const BatchTransfer& batch, size_t first, Frame& frame) = nullptr;
  /// Stores the fields of the lanes in `kept`, and the outcomes of all. True if it has skipped an unchanged
  /// line.
  bool (*store)(const BatchTransfer& batch, size_t first, Bits present, Bits kept, Cell* cells) = nullptr;
};

struct Kernels {
  /// Visible rows of 1 to 16 whole words have movers of their own. The first are for any other size.
  static constexpr size_t row_sizes = 17;
  const Movers& movers_for(size_t visible_bytes) const {
    return movers[visible_bytes % 4 == 0 && visible_bytes / 4 < row_sizes ? visible_bytes / 4 : 0];
  }

  std::array<Movers, row_sizes> movers;
  /// Fills `cells` with what is at the ends of the links of the frame's active and live lanes, and returns
  /// them.
  const Cell* (*follow)(const LinkTarget& target, const Cell& words, Frame& frame,
                        Cell* cells) noexcept = nullptr;
  /// For `groups` times 16 slots, whose cells are `stride` apart.
  void (*gather)(const Moves& moves, const detail::Crowd& crowd, uint32_t visible_bytes,
                 const uint32_t* slots, size_t groups, Cell* cells, size_t stride) = nullptr;
  /// Returns the lanes whose sums are bad.
  Bits (*load_sums)(const detail::ExactSum* sums, double quantum, Cell* cells) = nullptr;
  /// Puts word i of philox(id, key) in cell i, for each of 16 ids.
  void (*draw)(const Id* ids, uint64_t key, Cell* cells) = nullptr;
};

/// `simd` is not scalar.
const Kernels& kernels_for(Simd simd);

}  // namespace halo::on_lanes
