// Agents that stay in their slots, and are read there by their neighbours.
//
// Each kind has one set of arrays for the whole world, and each tile of space has a range of slots in them.
// Positions and visible fields have two generations: a step reads one and writes the other. A tile's rim is
// only a list of slots.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdio>
#include <numeric>

#include "agents/moves.hpp"
#include "pairs.hpp"
#include "step/cell_index.hpp"

namespace halo::in_place {

inline double setting(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }

constexpr uint32_t nowhere = ~0U;
constexpr size_t kinds = 3, zones = 27, middle_zone = 13;
constexpr uint32_t soma = 0, segment = 1, signal = 2;

/// Pairs of segments are kept for so many steps. With 0, every step searches afresh.
inline const uint64_t kept_steps = setting("K", 0);
/// The fourth number of a segment's Point is how far it has gone since pairs were last searched for. Once
/// that is `skin`, or it has changed slots, it is *fast*, and the number is infinite.
inline const double skin = kept_steps == 0 ? 0 : setting("SKIN", 0.125);
inline bool searches_all(uint64_t state) { return kept_steps == 0 || state % kept_steps == 0; }

using Guesses = std::array<uint32_t, 8>;

template <class T>
T* huge_array(size_t count) {
  const size_t bytes = count * sizeof(T) + (4 << 20);
  void* const start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  madvise(start, bytes, MADV_HUGEPAGE);
  static size_t stagger = 0;
  return reinterpret_cast<T*>(static_cast<char*>(start) + (stagger += 320));
}

struct Store {
  size_t record_bytes = 0, visible_bytes = 0, slots = 0;
  double margin = 0;  ///< the longest range at which the kind is searched for
  Id* ids = nullptr;
  std::byte* records = nullptr;
  uint32_t* guesses = nullptr;
  size_t guesses_each = 4;
  std::array<Point*, 2> points{};
  std::array<std::byte*, 2> visible{};
  bool follows_links = false, mostly_draws = false;

  void allocate() {
    ids = huge_array<Id>(slots);
    records = huge_array<std::byte>(slots * record_bytes);
    guesses = huge_array<uint32_t>(slots * guesses_each);
    for (Point*& generation : points) generation = huge_array<Point>(slots);
    for (std::byte*& generation : visible) generation = huge_array<std::byte>(slots * visible_bytes);
  }
  uint32_t* guesses_of(size_t slot) const { return guesses + slot * guesses_each; }
  std::byte* record(size_t slot) const { return records + slot * record_bytes; }
  std::byte* shown(size_t generation, size_t slot) const {
    return visible[generation] + slot * visible_bytes;
  }
  /// The record, with the head that may have been split from it. Valid until the next call.
  ByteView whole(size_t generation, size_t slot) const {
    static std::array<std::byte, 512> joined;
    const size_t head = detail::head_bytes(visible_bytes);
    if (head == 0) return {record(slot), record_bytes};
    std::copy_n(record(slot), record_bytes, std::copy_n(shown(generation, slot), head, joined.data()));
    return {joined.data(), head + record_bytes};
  }
  detail::Crowd crowd(size_t generation) const {
    const Point* const at = points[generation];
    return {ids, &at->x, &at->y, &at->z, visible[generation], 4, slots};
  }
  size_t slot_bytes() const {
    return sizeof(Id) + record_bytes + 2 * (sizeof(Point) + visible_bytes) +
           (follows_links ? 4 * guesses_each : 0);
  }
};

/// One kind in one tile.
struct Slots {
  uint32_t first = 0, count = 0, room = 0;
  Box inner;
  /// If pairs are kept, it lists only the fast segments, but those of the middle zone too.
  /// Each entry is a slot times 32, plus its zone.
  std::array<Array<uint32_t>, 2> rim;
  double side = 0;          ///< of the rows of its index
  Array<uint32_t> gone;     ///< rising
  Array<uint32_t> forward;  ///< if the tile has just been sorted: where each slot's agent went
  size_t unsorted = 0;

  bool has(uint32_t slot) const { return slot - first < count; }
  uint32_t zone(const Point& at) const {
    uint32_t found = 0;
    for (size_t axis = 3; axis-- > 0;)
      found = 3 * found + (at.vector()[axis] >= inner.low[axis]) + (at.vector()[axis] >= inner.high[axis]);
    return found;
  }
};

struct Tile {
  struct Side {
    uint32_t tile, zones;  ///< a bit for each
  };
  Box box;
  std::array<Slots, kinds> of;
  std::vector<Side> sides;  ///< the zones of other tiles that touch this one

  // The segments in and round the tile as they were when all were last searched for, and the pairs among
  // them.
  Array<uint32_t> kept;
  size_t kept_pairs = 0;        ///< `kept` begins with their two columns
  Array<uint32_t> kept_ghosts;  ///< the slots of other tiles that the pairs have named
  Lattice kept_lattice;
  CellView kept_cells;
  double kept_side = 0;
};

/// Rows of cells, as in CellIndex, over any slots.
class SlotIndex {
 public:
  void lay_out(const Window& window, double side) {
    std::array<uint32_t, 3> counts{};
    for (size_t axis = 0; axis < 3; ++axis) {
      const double scale = code::ticks_per_width / side, period = window.period[axis];
      lattice.axes[axis] = {window.centre[axis], scale,
                            window.half[axis] * scale + code::ticks_per_width + 1e-6,
                            std::isinf(period) ? 0 : period, 1 / period};
      counts[axis] = static_cast<uint32_t>(2 * window.half[axis] / side * (1 + 1e-6)) + 3;
    }
    side_ = side;
    lattice.row_cells = counts[0] << (code::width_bits - code::length_bits);
    lattice.slab_cells = lattice.row_cells * counts[1];
    spare_ = lattice.slab_cells + 2 * lattice.row_cells;
    cell_count_ = size_t{lattice.slab_cells} * counts[2];
  }

  /// The members are `own`, whose slots count from `first`, and `ghosts`, which are in `ghost_slots`.
  /// The first `own_ghosts` of those are the tile's own too.
  void build(const Kernels& kernels, std::span<const Point> own, uint32_t first,
             std::span<const Point> ghosts, const uint32_t* ghost_slots, size_t own_ghosts) {
    static Array<uint32_t> loose_cells, loose_codes;
    const size_t count = own.size() + ghosts.size();
    for (Array<uint32_t>* column : {&cells_, &codes_, &slots_, &loose_cells, &loose_codes})
      column->reserve(count + CellView::overrun), column->resize(count);
    uint32_t *const cells = loose_cells.data(), *const codes = loose_codes.data();
    locate(lattice, own, own.size(), cells, codes);
    locate(lattice, ghosts, own_ghosts, cells + own.size(), codes + own.size());
    starts_.assign(cell_count_ + 2 * spare_ + CellView::overrun, 0);
    uint32_t* const next = starts_.data() + spare_ + 1;
    for (size_t i = 0; i < count; ++i) ++next[cells[i]];
    kernels.sum_before({next, starts_.end()});
    const auto put = [&, a = cells_.data(), b = codes_.data(), c = slots_.data()](size_t i, uint32_t slot) {
      const uint32_t cell = cells[i], place = next[cell]++;
      a[place] = cell, b[place] = codes[i], c[place] = slot;
    };
    for (size_t i = 0; i < own.size(); ++i) put(i, first + i);
    for (size_t i = own.size(); i < count; ++i) put(i, ghost_slots[i - own.size()]);
    std::fill_n(cells_.end(), CellView::overrun, INT32_MAX);
  }

  static CellView with_range(CellView cells, double side, double range) {
    const double ticks = (range + 1e-6) / side * code::ticks_per_width + 0.01;
    const auto squared = [](double length) { return static_cast<int32_t>(length * length) + 1; };
    cells.limit = squared(ticks + 1.7321) + code::mark_gap * code::mark_gap;
    cells.reach = static_cast<int32_t>(ticks) + 1;
    cells.range_squared = squared(ticks);
    return cells;
  }
  CellView view(double range) const {
    return with_range(
        {starts_.data() + spare_, codes_.data(), slots_.data(), lattice.row_cells, lattice.slab_cells}, side_,
        range);
  }
  void keep_in(Tile& tile, std::span<const uint32_t> selves, std::span<const uint32_t> others) const {
    Array<uint32_t>& kept = tile.kept;
    kept.clear();
    kept.reserve(2 * selves.size() + starts_.size() + 2 * codes_.size() + CellView::overrun);
    kept.append(selves), kept.append(others);
    const uint32_t *const starts = kept.end(), *const codes = starts + starts_.size();
    kept.append(starts_), kept.append(codes_), kept.append(slots_);
    tile.kept_pairs = selves.size(), tile.kept_lattice = lattice, tile.kept_side = side_;
    tile.kept_cells = {starts + spare_, codes, codes + codes_.size(), lattice.row_cells, lattice.slab_cells};
  }
  Seekers members() const { return {cells_.data(), codes_.data(), slots_.data(), cells_.size()}; }

  Lattice lattice;

 private:
  double side_ = 0;
  size_t spare_ = 0, cell_count_ = 0;
  Array<uint32_t> starts_, cells_, codes_, slots_;
};

/// The slots of the agents that have changed slots since the last step.
class Arrivals {
 public:
  void clear(size_t most) { entries_.assign(std::bit_ceil(2 * most + 2), {0, nowhere}); }
  void add(Id id, uint32_t slot) {
    size_t at = id.low;
    while (entries_[at &= entries_.size() - 1].slot != nowhere) ++at;
    entries_[at] = {static_cast<uint32_t>(id.high), slot};
  }
  uint32_t find(Id id, const Id* ids) const {
    for (size_t at = id.low; entries_[at &= entries_.size() - 1].slot != nowhere; ++at) {
      if (entries_[at].tag == static_cast<uint32_t>(id.high) && ids[entries_[at].slot] == id)
        return entries_[at].slot;
    }
    return nowhere;
  }

 private:
  struct Entry {
    uint32_t tag, slot;
  };
  std::vector<Entry> entries_ = {{0, nowhere}};
};

}  // namespace halo::in_place
