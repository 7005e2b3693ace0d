// Agents sorted into rows of short cells, each agent with a three-byte position.
//
// A row is at least as wide and as high as the range of a search, and holds about a vector of candidates
// within that range. They are tested with one load, and nearly all that pass are true neighbours. The
// test errs only towards passing: whoever searches makes the exact one.
//
// The cells cover the box in which most agents are, and all other space is folded into them. Few agents in
// much space get wide rows. If most of them then crowd into a few cells, as a colony among distant strays
// does, the cells cover only the colony.
#pragma once

#include <optional>
#include <span>

#include "base/array.hpp"
#include "search/kernels.hpp"

namespace halo {

/// Loads a byte of each cache line. A processor would drop many of as many prefetches.
inline void read_through(const void* first, size_t bytes) {
  for (size_t at = 0; at < bytes; at += 64) static_cast<void>(static_cast<const volatile char*>(first)[at]);
}

/// Some agents of one kind round a block: its own, and then foreign ones.
struct Members {
  Positions positions;
  Array<uint32_t> slots;
  size_t own = 0;
  Window window;  ///< pairs are found if both agents are in it
  Window bulk;    ///< holds nearly all of them; its centre counts from that of `window`

  /// Sets `bulk` from a sample.
  void find_bulk(double margin);
};

class CellIndex {
 public:
  /// A good width and height for the rows.
  static double cell_side(Vec3 half, size_t count, double range, const SearchKernels& kernels);

  /// Rows are narrower than `side` only for a colony, and then still cover `range`.
  void build(const Members& members, double range, double side, const SearchKernels& kernels);
  /// Takes no more memory than it must, and has no members().
  CellIndex compact_copy() const;

  double side() const { return side_; }
  /// The longest range that adjacent rows cover, and the longest that a wide search does.
  double narrow_range() const { return side_ / 1.0005; }
  double wide_range() const { return 1.9 * side_; }
  /// For a search within `range`, which is at most wide_range().
  CellView view(double range) const;
  /// How many pairs a search that stops at `enough` may write.
  size_t room_to_search(size_t enough) const {
    return enough + CellView::seekers_at_once * slots_.size() + CellView::overrun;
  }
  /// Brings the cells and codes into the cache, if so many seekers would touch much of them. Memory gives
  /// them faster in one stream than to scattered loads. Slots are left, since only a hit reads one.
  void warm_for(size_t seekers) const;
  /// In the order of the cells.
  std::span<const uint32_t> slots() const { return slots_; }
  /// The indexed agents, for a search within them.
  Seekers members() const { return {cells_.data(), codes_.data(), slots_.data(), cells_.size()}; }
  size_t bytes() const {
    return sizeof(uint32_t) * (starts_.capacity() + codes_.capacity() + slots_.capacity());
  }

  /// Writes the cell and the code of each slot, and the overrun. Those from `own` on are foreign.
  void locate(const Positions& positions, std::span<const uint32_t> slots, size_t own, uint32_t* cells,
              uint32_t* codes) const {
    locate_(lattice_, positions, slots.first(own), code::own_tag, cells, codes);
    if (own < slots.size())
      locate_(lattice_, positions, slots.subspan(own), code::foreign_tag, cells + own, codes + own);
  }

 private:
  /// `covered` is like Members::bulk.
  void sort(const Members& members, Window covered, double side, const SearchKernels& kernels);
  /// The middle of the fullest cell, if the usual agent shares its cell with many.
  std::optional<Vec3> crowded_place(const Members& members) const;

  decltype(SearchKernels::locate) locate_ = nullptr;
  Lattice lattice_;
  double side_ = 0;
  uint32_t spare_cells_ = 0;  ///< empty ones at each end of starts_
  Array<uint32_t> starts_, cells_, codes_, slots_;
  Array<uint32_t> unsorted_cells_, unsorted_codes_;
};

}  // namespace halo
