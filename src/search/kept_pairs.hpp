// All pairs of a term that can come within its range while both agents are anchored.
//
// A block does not stay in the cache from its pairs to its rules. So the pairs within a kind are ordered by
// *tiles* of a few pages, and a tile's pairs are added just before its rules run (journal/fused-step.md). A
// pair that joins two tiles belongs to the earlier one.
#pragma once

#include <array>
#include <span>

#include "search/slot_map.hpp"

namespace halo {

class KeptPairs {
 public:
  /// One end of each pair, and the numbers of the block's pages of its kind.
  struct End {
    std::span<const uint32_t> slots;
    const SlotMap<detail::ExactSum>& pages;
  };
  struct Tile {
    std::span<const uint32_t> pages;  ///< their first slots
    std::array<std::span<const uint32_t>, 2> ends;
    /// For each end, a slot in each cache line of positions that it has outside those pages.
    std::array<std::span<const uint32_t>, 2> outside;
  };

  /// Pairs of two kinds make one tile, which names no pages.
  KeptPairs(const std::array<End, 2>& ends, size_t pages_in_tile, size_t position_bytes);

  size_t tiles() const { return starts_.size() - 1; }
  Tile tile(size_t index) const;
  /// The tiles from this one on have no pair with an agent in the page.
  size_t first_tile_after(uint32_t first_slot) const;
  size_t bytes() const;

 private:
  struct Start {
    uint32_t pair = 0;
    std::array<uint32_t, 2> outside{};
  };

  void order_by_tiles(const std::array<End, 2>& ends);

  size_t pages_in_tile_;
  Array<uint32_t> pages_;
  Array<Start> starts_;  ///< of each tile, and the end of the last
  std::array<Array<uint32_t>, 2> ends_, outside_;
};

}  // namespace halo
