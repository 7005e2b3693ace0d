// The search's loops that are written with explicit vectors, once for each level of Simd. See kernels/.
#pragma once

#include <span>

#include "base/array.hpp"
#include "search/positions.hpp"

namespace halo {

/// An agent's coarse position in an index: x, y and z in ticks, modulo 256, a byte each, and then a tag.
///
/// A seeker inverts its tag, and the four bytes are subtracted. The tags then differ by tag_gap, unless both
/// agents are foreign to the block, which so seem far apart.
namespace code {
/// A cell is 2^length_bits ticks long, in x, and 2^width_bits ticks wide and high.
constexpr int length_bits = 4, width_bits = 6;
constexpr int32_t ticks_per_length = 1 << length_bits, ticks_per_width = 1 << width_bits;
constexpr uint32_t own_tag = -21U << 24, foreign_tag = 61U << 24;
constexpr int32_t tag_gap = 41;
constexpr uint32_t seeker_flips = 255U << 24;
}  // namespace code

/// Where the cells of an index lie. All space is folded into them, to and fro: a coordinate's ticks follow a
/// triangle wave. Folding moves no two points apart, so neighbours stay neighbours.
struct Lattice {
  struct Axis {
    double centre = 0;
    double period = 0, per_period = 0;  ///< both 0 if it does not repeat
    double per_wave = 0, phase = 0;     ///< waves are (at - centre) * per_wave + phase
    double ticks_per_wave = 0;
  };
  std::array<Axis, 3> axes;
  uint32_t row_cells = 0, slab_cells = 0;
};

/// Agents sorted into cells, as the search reads them. See CellIndex.
struct CellView {
  const uint32_t* starts = nullptr;  ///< for each cell, its first place in the arrays below
  const uint32_t* codes = nullptr;
  const uint32_t* agents = nullptr;  ///< slots
  uint32_t row_cells = 0, slab_cells = 0;
  int32_t limit = 0;          ///< two codes nearer than this, squared, may be neighbours
  int32_t reach = 0;          ///< nor do neighbours differ by more than this on any axis
  int32_t range_squared = 0;  ///< in ticks, rounded up

  static constexpr size_t seekers_at_once = 128;  ///< between two looks at whether there are enough pairs
  static constexpr size_t overrun = 64;           ///< items that a kernel may read or write past an end
};

/// Agents that look for partners in a CellView.
struct Seekers {
  const uint32_t *cells = nullptr, *codes = nullptr, *agents = nullptr;
  size_t count = 0;
};

/// Room for pairs that may be neighbours. In few of them are both foreign.
struct Candidates {
  uint32_t *seeker = nullptr, *found = nullptr;
  size_t count = 0;
};

/// One index, and where some agents lie in it.
struct ListSearch {
  CellView cells;
  Seekers seekers;
  uint32_t required_marks = 0;  ///< 0 or mark::anchored; it is added to the slots that are found
};

/// One end of the pairs of a term.
struct PairEnd {
  Positions positions;
  uint32_t required_marks = 0;  ///< 0 or mark::anchored; a pair is dropped if this end lacks it
  double extent_tick = 0;       ///< 0 if extents are not to be tested
};

/// What decides the offset of a pair, and whether it counts.
struct PairGeometry {
  PairEnd self, other;
  double range = 0;
  double gap = 0;  ///< a pair may be dropped if it is farther apart than this and its two extents
  /// Both are of one kind, and change places if the offset points back: in z, or else in y, or else in x.
  bool oriented = false;
  bool as_floats = false;
  /// A difference of two FixedPoints, modulo 2^32, is their offset if it is shorter than this. It may be 0.
  double direct = 0;
  /// In the units of FixedPoints, for each axis on which pairs often cross a periodic wall. It is only a
  /// hint.
  std::array<int32_t, 3> near_periods{};
};

/// Pairs that have been measured, with all that is worked out for them. Two batches fit, so that what is left
/// of one batch of candidates can wait for the next.
struct PairColumns {
  static constexpr size_t capacity = detail::PairBatch::capacity;
  template <class T>
  struct alignas(64) Column : std::array<T, 2 * capacity + detail::group_slots> {};

  size_t count = 0;
  Column<uint32_t> self, other;
  std::array<Column<double>, 3> offsets;  ///< from self to other
  std::array<Column<float>, 3> float_offsets;
  Column<int32_t> x, y, z;  ///< the term
};

/// What a bad term adds to ExactSum::terms: it counts, and makes the total negative.
constexpr int32_t bad_count = INT32_MIN + 1;

/// One term of one agent's sum, with its sign.
struct alignas(16) ListedTerm {
  static constexpr int slot_shift = 8;

  int32_t x, y, z;
  int32_t count_and_slot;  ///< what it adds to ExactSum::terms, and in spare bits the slot in its page

  static ListedTerm of(const PairColumns& pairs, size_t i, uint32_t slot, int32_t sign) {
    const int32_t x = pairs.x[i], count = x == detail::bad_term ? bad_count : x == detail::no_term ? 0 : 1;
    return {count == 1 ? sign * x : 0, sign * pairs.y[i], sign * pairs.z[i],
            count | static_cast<int32_t>(slot % page_slots << slot_shift)};
  }
  size_t slot() const { return static_cast<uint32_t>(count_and_slot >> slot_shift) % page_slots; }
  void add_to(detail::ExactSum& sum) const {
    sum = {sum.x + x, sum.y + y, sum.z + z, sum.terms + (count_and_slot & bad_count)};
  }
};

/// Items for the slots of some pages. See SlotMap.
template <class T>
struct SlotView {
  T* items = nullptr;
  const uint32_t* shifts = nullptr;  ///< for each page

  T& operator[](uint32_t slot) const { return items[slot + shifts[slot / page_slots]]; }
};

/// The candidates of some agents, which become their lists of neighbours.
struct Lists {
  size_t count = 0;
  uint32_t* starts = nullptr;   ///< of each list, and the end of the last
  uint32_t* entries = nullptr;  ///< needs the overrun
};

/// For each axis, a bit for being below a box and one for being above it.
namespace face {
constexpr uint8_t below(size_t axis) { return 1U << 2 * axis; }
constexpr uint8_t above(size_t axis) { return 2U << 2 * axis; }
constexpr uint8_t any = 63;
}  // namespace face

/// How the marks of a page's positions are to be set.
struct Marking {
  enum class Anchors : uint8_t { none, set, follow };
  /// In ticks. A move that saturates a byte must lead out of the skin from anywhere in it.
  static constexpr double widest_skin = 60;

  Anchors anchors = Anchors::none;
  int tick_bits = 0;          ///< a tick is 2^tick_bits units of a FixedPoint
  double per_tick = 0;        ///< for Points; 0 for FixedPoints
  uint32_t skin_squared = 0;  ///< in ticks
  float per_extent_tick = 0;
};

struct SearchKernels {
  Simd simd = Simd::scalar;

  /// Sets the marks of the `shown` slots of `now`, and returns those that are anchored. Both columns begin at
  /// slot 0, and `extents`, which may be null, at the page.
  PageSlots (*set_marks)(const Marking& marking, const PageSlots& shown, void* now, const void* before,
                         const float* extents) = nullptr;

  // These four write slots, need the overrun for that, and return how many there are.
  size_t (*list_slots)(const PageSlots& page, uint32_t* out) = nullptr;
  /// Those outside a closed box, with their faces.
  size_t (*choose_outside)(const Positions& positions, std::span<const uint32_t> slots, const Box& box,
                           uint32_t* out, uint8_t* faces) = nullptr;
  /// Those whose faces have a bit of each of `wanted`. It reads the overrun.
  size_t (*choose_by_faces)(std::span<const uint32_t> slots, const uint8_t* faces,
                            std::array<uint8_t, 3> wanted, uint32_t* out) = nullptr;
  /// Those in the window that have the marks. `out` may be where `slots` begin.
  size_t (*choose_inside)(const Positions& positions, std::span<const uint32_t> slots, const Window& window,
                          uint32_t required_marks, uint32_t* out) = nullptr;

  /// Writes the cell and the code of each slot, and needs the overrun for that.
  void (*locate)(const Lattice& lattice, const Positions& positions, std::span<const uint32_t> slots,
                 uint32_t tag, uint32_t* cells, uint32_t* codes) = nullptr;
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

  /// Like search_across, but one seeker after another, in one index or two. `starts` receives the place of
  /// each one's first pair, and the end of the last one's.
  size_t (*search_each)(std::span<const ListSearch> searches, size_t enough, Candidates& out,
                        uint32_t* starts) = nullptr;
  /// Makes the exact test, and leaves in each list of search_each only the slots of its agent's neighbours.
  /// `self` has for each entry the slot of that agent, and is overwritten.
  void (*keep_neighbours)(const Positions& selves, const Positions& others, double range, uint32_t* self,
                          const Lists& lists) = nullptr;
  /// Writes each list to the same place in `out`, rising. A list's entries must all differ.
  void (*sort_lists)(const Lists& lists, uint32_t* out) = nullptr;

  /// Appends those of a batch of pairs that count to `pairs`, with their offsets. True if two that are to be
  /// oriented may be at one point.
  bool (*measure)(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other, size_t count,
                  PairColumns& pairs) = nullptr;
  /// Lets the two agents of each pair change places.
  void (*turn_round)(PairColumns& pairs, bool has_floats) = nullptr;
  /// Adds each term to the sum of `self`, and its negative to that of `other` if those have items.
  void (*accumulate)(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                     SlotView<detail::ExactSum> other_sums) = nullptr;
  /// Appends each term, times `sign`, to the list of the page that `shifts` gives its slot. See SlotView.
  void (*list_terms)(const PairColumns& pairs, const uint32_t* slots, int32_t sign, const uint32_t* shifts,
                     Array<ListedTerm>* lists) = nullptr;
  void (*add_listed)(std::span<const ListedTerm> terms, detail::ExactSum* page_sums) = nullptr;

  /// Whether cells are to hold more agents, which suits wide vectors. Any kernels work with either size.
  bool has_large_cells = simd == Simd::avx512;
};

/// The best kernels that this processor can run, up to `most`.
SearchKernels search_kernels_for(Simd most);

}  // namespace halo
