// SearchKernels::search_within and SearchKernels::search_across. See vectors.hpp.
//
// Rows are wider than the range, so a seeker is near enough to only some of those round it. Seekers first
// plan their visits, a seeker in each lane. Then all the visits are made, a candidate in each lane. Each
// stage is a short loop of its own, with no branch that depends on where the agents are.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// Stretches of rows that are to be scanned, each by one seeker.
class Visits {
 public:
  static constexpr size_t capacity = 800;

  /// Adds one for each of the lanes `which`. The ends are cells.
  HWY_INLINE void add(uint32_t which, hn::Vec<Words> from, hn::Vec<Words> to, hn::Vec<Words> codes,
                      hn::Vec<Words> seekers) {
    const size_t at = count_;
    store_words(compressed(from, which), &from_[at]);
    store_words(compressed(to, which), &to_[at]);
    store_words(compressed(codes, which), &codes_[at]);
    store_words(compressed(seekers, which), &seekers_[at]);
    count_ = at + std::popcount(which);
  }

  /// Makes them all, and leaves none.
  HWY_NOINLINE void make(const CellView cells, Candidates& out) {
    HWY_UNROLL(4)
    for (size_t i = 0, count = count_; i < count; ++i) {
      from_[i] = cells.starts[static_cast<int32_t>(from_[i])];  // spare cells come before the first
      to_[i] = cells.starts[static_cast<int32_t>(to_[i])];
    }
    while (count_ != 0) {
      HWY_UNROLL(4)
      for (size_t i = 0, count = count_; i < count; ++i) {
        hits_[i] = near(every_word(codes_[i]), cells.codes + from_[i], cells.limit);
      }
      out.count = append_finds(cells.agents, sift(), out);
    }
  }

 private:
  struct alignas(64) Column : std::array<uint32_t, capacity + 16> {};

  /// Lists the visits that have hit something, and returns how many. Keeps those that are not finished.
  HWY_INLINE size_t sift() {
    size_t finds = 0;
    for (size_t i = 0, count = std::exchange(count_, 0); i < count; i += lanes) {
      const auto from = load_words(&from_[i]), to = load_words(&to_[i]), seekers = load_words(&seekers_[i]);
      const auto length = hn::Min(hn::Sub(to, from), every_word(lanes));
      const auto hits = hn::AndNot(hn::Shl(every_word(~0U), length), load_words(&hits_[i]));
      const uint32_t some = filled_by(count - i) & less(every_word(0), hits);
      store_words(compressed(hits, some), &hits_[finds]);
      store_words(compressed(from, some), &found_from_[finds]);
      store_words(compressed(seekers, some), &finders_[finds]);
      finds += std::popcount(some);
      const auto next = hn::Add(from, every_word(lanes));
      add(filled_by(count - i) & less(next, to), next, to, load_words(&codes_[i]), seekers);
    }
    return finds;
  }

  HWY_INLINE size_t append_finds(const uint32_t* agents, size_t finds, const Candidates out) const {
    size_t count = out.count;
    HWY_UNROLL(2)
    for (size_t i = 0; i < finds; ++i) {
      const size_t hits = hits_[i];
      store_words(compressed(load_words(agents + found_from_[i]), hits), out.found + count);
      store_words(every_word(finders_[i]), out.seeker + count);
      count += std::popcount(hits);
    }
    return count;
  }

  size_t count_ = 0;
  Column from_, to_, codes_, seekers_;
  Column hits_, found_from_, finders_;
};

/// The seekers from `first` on, one in each lane.
class SeekerLanes {
 public:
  HWY_INLINE SeekerLanes(const CellView& cells, const Seekers& seekers, size_t first)
      : cells_(cells),
        seeking_(filled_by(seekers.count - first)),
        codes_(hn::Xor(load_words(seekers.codes + first), every_word(code::seeker_flips))),
        agents_(load_words(seekers.agents + first)) {
    const auto x = hn::And(codes_, every_word(code::ticks_per_length - 1));
    const auto cell_at = [&](int32_t ticks) HWY_ATTR {
      const auto away = hn::ShiftRight<code::length_bits>(hn::BitCast(Ints(), hn::Add(x, every_word(ticks))));
      return hn::Add(load_words(seekers.cells + first), hn::BitCast(Words(), away));
    };
    from_ = cell_at(-cells.reach);
    to_ = cell_at(cells.reach + code::ticks_per_length);
  }

  /// For members of the view, which move on together, each through the agents that follow it in its row.
  HWY_INLINE void scan_own_rows(const uint32_t* member_cells, size_t first, Candidates& out) const {
    for (size_t next = first + 1;; ++next) {
      const uint32_t walking = seeking_ & less(load_words(member_cells + next), to_);
      if (walking == 0) return;
      const uint32_t hits = walking & near(codes_, cells_.codes + next, cells_.limit);
      store_words(compressed(agents_, hits), out.seeker + out.count);
      store_words(compressed(load_words(cells_.agents + next), hits), out.found + out.count);
      out.count += std::popcount(hits);
    }
  }

  /// Adds a visit to the row that is so many on in y and z, for each seeker that is near enough to it.
  HWY_INLINE void plan(int32_t y, int32_t z, Visits& visits) const {
    plan(hn::Add(squared_gaps<1>(y), squared_gaps<2>(z)),
         every_word(y * cells_.row_cells + z * cells_.slab_cells), visits);
  }

  /// Adds all the visits of a search whose reach is at most half a row's width. Along y and z, a seeker can
  /// then be near only the row on its own side.
  HWY_INLINE void plan_short(Visits& visits) const {
    const auto along = [&]<int axis>(uint32_t stride) HWY_ATTR {
      const auto below = squared_gaps<axis>(-1), above = squared_gaps<axis>(1);
      return std::array{hn::Min(below, above),
                        if_negative(hn::Sub(below, above), every_word(-stride), every_word(stride))};
    };
    const auto [y_gaps, y_row] = along.template operator()<1>(cells_.row_cells);
    const auto [z_gaps, z_row] = along.template operator()<2>(cells_.slab_cells);
    visits.add(seeking_, from_, to_, codes_, agents_);
    plan(y_gaps, y_row, visits);
    plan(z_gaps, z_row, visits);
    plan(hn::Add(y_gaps, z_gaps), hn::Add(y_row, z_row), visits);
  }

 private:
  HWY_INLINE void plan(hn::Vec<Words> gaps, hn::Vec<Words> row, Visits& visits) const {
    visits.add(seeking_ & less(gaps, every_word(cells_.range_squared)), hn::Add(from_, row),
               hn::Add(to_, row), codes_, agents_);
  }

  /// Of the whole ticks between each seeker and the row that is `rows` on along an axis.
  template <int axis>
  HWY_INLINE hn::Vec<Words> squared_gaps(int32_t rows) const {
    if (rows == 0) return every_word(0);
    const hn::ScalableTag<int16_t> shorts;
    const auto tick = hn::And(hn::ShiftRight<8 * axis>(codes_), every_word(code::ticks_per_width - 1));
    const auto gaps =
        hn::BitCast(shorts, rows > 0 ? hn::Sub(every_word(rows * code::ticks_per_width - 1), tick)
                                     : hn::Sub(tick, every_word((rows + 1) * code::ticks_per_width)));
    return hn::BitCast(Words(), hn::Mul(gaps, gaps));
  }

  const CellView& cells_;
  uint32_t seeking_;  ///< a bit for each lane in use
  hn::Vec<Words> codes_, agents_;
  hn::Vec<Words> from_, to_;  ///< the cells of its own row that each can reach
};

template <bool within>
size_t search(const CellView& view, const Seekers& all, size_t first, size_t enough, Candidates& out) {
  if (!within && all.count < lanes) return search_singly<within>(view, all, first, enough, out);
  const CellView cells = view;  // copies that the stores below cannot alias
  const Seekers seekers = all;
  const int32_t rows = (cells.reach + code::ticks_per_width - 1) / code::ticks_per_width;
  const bool is_short = 2 * cells.reach <= code::ticks_per_width;
  const size_t visits_each = within || is_short ? 4 : (2 * rows + 1) * (2 * rows + 1);
  static_assert(Visits::capacity >= size_t{25} * lanes, "a wide search visits five rows by five");
  const size_t at_once = std::min(Visits::capacity / visits_each / lanes * lanes, CellView::seekers_at_once);
  Visits visits;
  for (out.count = 0; first < seekers.count && out.count < enough; visits.make(cells, out)) {
    Candidates room = out;
    for (const size_t end = std::min(first + at_once, seekers.count); first < end; first += lanes) {
      const SeekerLanes group(cells, seekers, first);
      if constexpr (within) {
        group.scan_own_rows(seekers.cells, first, room);
        group.plan(1, 0, visits);
        group.plan(-1, 1, visits);
        group.plan(0, 1, visits);
        group.plan(1, 1, visits);
      } else if (is_short) {
        group.plan_short(visits);
      } else {
        for (int32_t z = -rows; z <= rows; ++z) {
          for (int32_t y = -rows; y <= rows; ++y) group.plan(y, z, visits);
        }
      }
    }
    out.count = room.count;
  }
  return std::min(first, seekers.count);
}

#else

template <bool within>
constexpr SearchKernels::Search* search = search_singly<within>;

#endif

}  // namespace halo::HWY_NAMESPACE
