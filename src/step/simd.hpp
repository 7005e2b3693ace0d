// The loops that are written with explicit vectors, once for each level of Simd. They are in kernels/.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "agents/model.hpp"

namespace halo {

using detail::Point;

/// An agent's coarse position: x, y and z in ticks, modulo 256, a byte each, and then a mark.
///
/// A seeker inverts its mark, and the four bytes are subtracted. The marks then differ by mark_gap, unless
/// both are ghosts', which so seem far apart.
namespace code {
/// A cell is 2^length_bits ticks long, in x, and 2^width_bits ticks wide and high.
constexpr int length_bits = 4, width_bits = 6;
constexpr int32_t ticks_per_length = 1 << length_bits, ticks_per_width = 1 << width_bits;
constexpr uint32_t own_mark = -21U << 24, ghost_mark = 61U << 24;
constexpr int32_t mark_gap = 41;
constexpr uint32_t seeker_flips = 255U << 24;
}  // namespace code

/// Where the cells of an index lie.
struct Lattice {
  struct Axis {
    double centre = 0, scale = 0, shift = 0;  ///< ticks are (at - centre) * scale + shift
    double period = 0, per_period = 0;        ///< both 0 if it does not repeat
  };
  std::array<Axis, 3> axes;
  uint32_t row_cells = 0, slab_cells = 0;
};

/// Agents sorted into cells, as the search reads them. See CellIndex.
struct CellView {
  const uint32_t* starts = nullptr;  ///< for each cell, its first place in the arrays below
  const uint32_t* codes = nullptr;
  const uint32_t* agents = nullptr;  ///< indices in the crowd
  uint32_t row_cells = 0, slab_cells = 0;
  int32_t limit = 0;          ///< two codes nearer than this, squared, may be neighbours
  int32_t reach = 0;          ///< nor do neighbours differ by more than this on any axis
  int32_t range_squared = 0;  ///< in ticks, rounded up

  static constexpr size_t seekers_at_once = 128;  ///< between two looks at whether there are enough pairs
  static constexpr size_t overrun = 32;           ///< items that a search may read or write past any end
};

/// Agents that look for partners in a CellView.
struct Seekers {
  const uint32_t *cells = nullptr, *codes = nullptr, *agents = nullptr;
  size_t count = 0;
};

/// Room for pairs that may be neighbours. Few of them are two ghosts.
struct Candidates {
  uint32_t *seeker = nullptr, *found = nullptr;
  size_t count = 0;
};

/// What decides the offset of a pair, and whether it counts.
struct PairGeometry {
  const Point *selves = nullptr, *others = nullptr;
  Vec3 period;
  double range = 0;
  /// Both are of one kind, and change places if the offset points back: in z, or else in y, or else in x.
  bool oriented = false;
};

/// A batch of pairs, with all that is worked out for them.
struct PairColumns {
  static constexpr size_t capacity = detail::PairBatch::capacity;
  template <class T>
  struct alignas(64) Column : std::array<T, capacity> {};

  size_t count = 0;
  Column<uint32_t> self, other;
  Column<double> dx, dy, dz;  ///< from self to other; zero if the pair is not kept
  Column<int32_t> kept;       ///< 0 for a pair that is out of range, and counts for nothing
  Column<int32_t> x, y, z;    ///< the term
};

/// The candidates of some agents, which become their lists of neighbours.
struct Lists {
  size_t count = 0;
  uint32_t* starts = nullptr;   ///< of each list, and the end of the last
  uint32_t* entries = nullptr;  ///< needs the overrun
};

/// Sixteen bits that tell most ids apart: the engine's, which are random, and imported ones that count up.
inline uint16_t tag_of(const Id& id) { return static_cast<uint16_t>(id.high + id.low); }

struct Kernels {
  Simd simd = Simd::scalar;

  /// Writes the cell and the code of each point.
  void (*locate)(const Lattice& lattice, std::span<const Point> points, uint32_t mark, uint32_t* cells,
                 uint32_t* codes) = nullptr;

  /// Replaces each count by the sum of those before it.
  void (*sum_before)(std::span<uint32_t> counts) = nullptr;

  /// Both searches go through seekers from `first` until they have `enough` pairs, and return the next
  /// seeker. CellIndex::room_to_search says how much room they need.
  using Search = size_t(const CellView& cells, const Seekers& seekers, size_t first, size_t enough,
                        Candidates& out);
  /// The seekers are the view's own agents, in its order. Finds each pair once. The range is narrow.
  Search* search_within = nullptr;
  /// If there are several seekers, their arrays need the overrun.
  Search* search_across = nullptr;

  /// Like search_across, but one seeker after another, from the first. `starts` receives the place of each
  /// one's first pair, and the end of the last one's.
  size_t (*search_each)(const CellView& cells, const Seekers& seekers, size_t enough, Candidates& out,
                        uint32_t* starts) = nullptr;
  /// Makes the exact test, and leaves in each list only its agent's neighbours. The entries are indices of
  /// `geometry.others`, and `self` has for each the index of its agent.
  void (*keep_neighbours)(const PairGeometry& geometry, uint32_t* self, const Lists& lists) = nullptr;
  /// Writes each list to the same place in `out`, rising. A list's entries must all differ.
  void (*sort_lists)(const Lists& lists, uint32_t* out) = nullptr;

  /// Fills all but the term for `pairs.count` pairs. True if two that are to be oriented may be at one point.
  bool (*measure)(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other,
                  PairColumns& pairs) = nullptr;
  /// Adds each term to the sum of `self`, and its negative to that of `other` unless those are null.
  void (*accumulate)(const PairColumns& pairs, detail::ExactSum* self_sums,
                     detail::ExactSum* other_sums) = nullptr;

  /// philox(id, key) of each id.
  void (*draw)(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) = nullptr;

  void (*make_tags)(std::span<const Id> ids, uint16_t* tags) = nullptr;
  /// The first place from `first` on that has the tag, or `end`. It may read so many tags beyond that.
  size_t (*find_tag)(const uint16_t* tags, size_t first, size_t end, uint16_t tag) = nullptr;
  static constexpr size_t tag_overrun = 64;

  /// Both list the places of some items, and return how many. `places` needs CellView::overrun.
  /// Those that are at least `least`.
  size_t (*choose_from)(std::span<const uint16_t> items, uint16_t least, uint32_t* places) = nullptr;
  /// Those that are the number of a bit in `bits`. All are under 64, and bit 31 is not set.
  size_t (*choose_by_bit)(std::span<const uint8_t> items, uint32_t bits, uint32_t* places) = nullptr;
};

/// The best kernels that this processor can run, up to `most`.
Kernels kernels_for(Simd most);

}  // namespace halo
