// The loops that are written with explicit vectors, once for each level of Simd.
#pragma once

#include <cstdint>

#include "agents/model.hpp"

namespace halo {

/// Agents sorted into cells, as the search reads them. See CellIndex.
struct CellView {
  const uint32_t* starts = nullptr;  ///< for each cell, its first place in the arrays below
  const uint32_t* codes = nullptr;   ///< coarse x, y, z in three bytes, and ghost_mark in the fourth
  const uint32_t* agents = nullptr;  ///< indices in the crowd
  uint32_t row_cells = 0, slab_cells = 0;
  int32_t limit = 0;   ///< two codes nearer than this, squared, may be neighbours
  uint32_t reach = 0;  ///< nor do neighbours differ by more than this on any axis
  bool wide = false;   ///< the range spans two cells, which only search_across can do

  static constexpr uint32_t ticks_per_cell = 64;
  static constexpr uint32_t ghost_mark = 127U << 24;
  static constexpr size_t overrun = 32;  ///< items that a search may read or write past any end
};

/// Agents that look for partners in a CellView.
struct Seekers {
  const uint32_t *cells = nullptr, *codes = nullptr, *agents = nullptr;
  size_t count = 0;
};

/// Room for pairs that may be neighbours. Two ghosts never make a pair.
struct Candidates {
  uint32_t *seeker = nullptr, *found = nullptr;
  size_t count = 0;
};

struct Kernels {
  Simd simd = Simd::scalar;

  /// Both searches go through seekers from `first` until they have `enough` pairs, and return the next
  /// seeker. They need room for `enough`, plus sixteen times the agents in `cells`, plus the overrun.
  using Search = size_t(const CellView& cells, const Seekers& seekers, size_t first, size_t enough,
                        Candidates& out);
  /// The seekers are the view's own agents, in its order. Finds each pair once.
  Search* search_within = nullptr;
  Search* search_across = nullptr;

  /// philox(id, key) of each id.
  void (*draw)(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) = nullptr;
};

/// The best kernels that this processor can run, up to `most`.
Kernels kernels_for(Simd most);

}  // namespace halo
