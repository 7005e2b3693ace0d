// SearchKernels::search_each and SearchKernels::keep_neighbours, which make lists of neighbours. See
// vectors.hpp.
namespace halo::HWY_NAMESPACE {

template <size_t indices>
size_t search_each_in(const ListSearch* given, size_t enough, Candidates& out, uint32_t* starts) {
  std::array<ListSearch, indices> searches;  // copies that the stores below cannot alias
  std::copy_n(given, indices, searches.begin());
  const Candidates room = out;
  uint32_t* found = room.found;
  size_t seeker = 0;
  starts[0] = 0;
  for (; seeker < searches[0].seekers.count && found < room.found + enough; ++seeker) {
    const uint32_t* const own_first = found;
    for (const ListSearch& search : searches)
      found = scan_rows<false>(search.cells, search.seekers, seeker, search.required_marks, found);
    fill(room.seeker + (own_first - room.found), room.seeker + (found - room.found),
         searches[0].seekers.agents[seeker]);
    starts[seeker + 1] = found - room.found;
  }
  out.count = found - room.found;
  return seeker;
}

#if HALO_VECTORS

/// For a narrow search of one index. It first lists the rows that some seekers are near enough to, and then
/// scans them in one loop, so that no branch depends on where in its row a seeker is.
inline size_t search_each_by_plan(const ListSearch search, size_t enough, Candidates& out, uint32_t* starts) {
  constexpr size_t at_once = 32, rows_round = 8;
  static constexpr std::array<int32_t, 16> ys{-1, 0, 1, -1, 1, -1, 0, 1}, zs{-1, -1, -1, 0, 0, 1, 1, 1};
  const CellView& cells = search.cells;
  const Seekers& seekers = search.seekers;
  const auto y = hn::BitCast(Words(), hn::LoadU(Ints(), ys.data()));
  const auto z = hn::BitCast(Words(), hn::LoadU(Ints(), zs.data()));
  const auto rows =
      hn::Add(hn::Mul(y, every_word(cells.row_cells)), hn::Mul(z, every_word(cells.slab_cells)));
  // As codes: on the axes along which a row lies, the bits of the ticks within a row, and the nearest tick.
  const auto as_code = [](hn::Vec<Words> on_y, hn::Vec<Words> on_z) HWY_ATTR {
    return hn::Mul(packed_bytes(every_word(0), on_y, on_z), every_word(code::ticks_per_width - 1));
  };
  const auto is_above = [](hn::Vec<Words> away)
                            HWY_ATTR { return hn::ShiftRight<1>(hn::Add(away, every_word(1))); };
  const auto tick_bits = as_code(hn::And(y, every_word(1)), hn::And(z, every_word(1)));
  const auto nearest_ticks = as_code(is_above(y), is_above(z));

  const Candidates room = out;
  size_t count = 0, seeker = 0;
  starts[0] = 0;
  std::array<uint32_t, at_once*(rows_round + 1) + lanes> froms, tos, visitors;
  while (seeker < seekers.count && count < enough) {
    size_t visits = 0;
    for (const size_t end = std::min(seeker + at_once, seekers.count); seeker < end; ++seeker) {
      const uint32_t code = seekers.codes[seeker];
      const auto x = static_cast<int32_t>(code % code::ticks_per_length);
      const uint32_t from = seekers.cells[seeker] + ((x - cells.reach) >> code::length_bits);
      const uint32_t to = seekers.cells[seeker] + ((x + cells.reach) >> code::length_bits) + 1;
      const uint32_t reached = less(squared_distances(hn::And(every_word(code), tick_bits), nearest_ticks),
                                    every_word(cells.range_squared)) &
                               filled_by(rows_round);
      froms[visits] = from, tos[visits] = to, visitors[visits++] = seeker;
      const auto away = compressed(rows, reached);
      store_words(hn::Add(away, every_word(from)), &froms[visits]);
      store_words(hn::Add(away, every_word(to)), &tos[visits]);
      store_words(every_word(seeker), &visitors[visits]);
      visits += std::popcount(reached);
    }
    HWY_UNROLL(4)
    for (size_t i = 0; i < visits; ++i) {
      froms[i] = cells.starts[static_cast<int32_t>(froms[i])];  // spare cells come before the first
      tos[i] = cells.starts[static_cast<int32_t>(tos[i])];
    }
    for (size_t i = 0; i < visits; ++i) {
      const size_t visitor = visitors[i], to = tos[i];
      if (HWY_UNLIKELY(count >= enough) && visitor != visitors[i - 1]) {
        seeker = visitor;
        break;
      }
      const auto code = hn::Xor(every_word(seekers.codes[visitor]), every_word(code::seeker_flips));
      const auto agent = every_word(seekers.agents[visitor]);
      size_t from = froms[i];
      do {
        const uint32_t hits = near(code, cells.codes + from, cells.limit) & filled_by(to - from);
        store_words(compressed(load_words(cells.agents + from), hits), room.found + count);
        store_words(agent, room.seeker + count);
        count += std::popcount(hits);
        from += lanes;
      } while (HWY_UNLIKELY(from < to));
      starts[visitor + 1] = count;
    }
  }
  out.count = count;
  return seeker;
}

#endif

inline size_t search_each(std::span<const ListSearch> searches, size_t enough, Candidates& out,
                          uint32_t* starts) {
#if HALO_VECTORS
  const ListSearch& first = searches[0];
  if (searches.size() == 1 && first.required_marks == 0 && first.cells.reach <= code::ticks_per_width &&
      first.seekers.count >= lanes)
    return search_each_by_plan(first, enough, out, starts);
#endif
  return (searches.size() == 1 ? search_each_in<1> : search_each_in<2>)(searches.data(), enough, out, starts);
}

inline void keep_singly(const Positions& selves, const Positions& others, double range, const uint32_t* self,
                        const Lists& lists) {
  uint32_t kept = 0;
  for (size_t list = 1, at = 0; list <= lists.count; lists.starts[list++] = kept) {
    for (; at < lists.starts[list]; ++at) {
      const uint32_t required = lists.entries[at] & mark::anchored, other = lists.entries[at] - required;
      if ((others.marks(other) & required) != required) continue;
      const Vec3 offset = nearest_image(others.at(other) - selves.at(self[at]), selves.period);
      const bool itself = other == self[at] && selves.column == others.column;
      lists.entries[kept] = other;
      kept += dot(offset, offset) < range * range && !itself ? 1 : 0;
    }
  }
}

#if HALO_VECTORS

template <class Position>
HWY_NOINLINE void keep_by_vectors(const Position* selves, const Positions& sought, double range,
                                  uint32_t* self, const Lists lists) {
  const auto* const others = static_cast<const Position*>(sought.column);
  const double resolution = sought.resolution;
  const Images images(sought.period);
  uint32_t* const other = lists.entries;
  const size_t pairs = lists.starts[lists.count];
  const uint32_t one_kind = selves == others ? ~0U : 0;
  store_words(every_word(self[0]), self + pairs);
  store_words(every_word(other[0]), other + pairs);

  // The lists are tested as one, so that no loop ends where a branch cannot predict it. For each vector,
  // `self` is overwritten with how many were kept before it, and which in it. That gives the new starts.
  uint32_t kept = 0;
  for (size_t at = 0; at < pairs; at += lanes) {
    const auto required = hn::And(load_words(other + at), every_word(mark::anchored));
    const auto slots = hn::Sub(load_words(other + at), required);
    uint32_t hits = ~(one_kind & equal(slots, load_words(self + at)));
    if (less(every_word(0), required) != 0) {
      store_words(slots, other + at);
      hits &= have(gather_marks(others, other + at), required);
    }
    auto [low, high] = differences(selves, others, resolution, self + at, other + at);
    const auto limit = every_double(range * range);
    hits &= bits_of(hn::Lt(images.choose_nearest(low), limit)) |
            bits_of(hn::Lt(images.choose_nearest(high), limit)) << double_lanes;
    store_words(compressed(slots, hits), other + kept);
    self[at] = kept;
    self[at + 1] = hits;
    kept += std::popcount(hits);
  }
  self[(pairs + lanes - 1) / lanes * lanes] = kept;
  for (size_t list = 1; list <= lists.count; ++list) {
    const uint32_t place = lists.starts[list];
    const uint32_t* const noted = self + place / lanes * lanes;
    lists.starts[list] = noted[0] + std::popcount(_bzhi_u32(noted[1], place % lanes));
  }
}

#endif

inline void keep_neighbours(const Positions& selves, const Positions& others, double range, uint32_t* self,
                            const Lists& lists) {
#if HALO_VECTORS
  if (lists.starts[lists.count] > 4)
    return selves.visit([&](const auto* points)
                            HWY_ATTR { keep_by_vectors(points, others, range, self, lists); });
#endif
  keep_singly(selves, others, range, self, lists);
}

}  // namespace halo::HWY_NAMESPACE
