// Kernels::search_each and Kernels::keep_neighbours, which make lists of neighbours. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

inline size_t search_each(const CellView& view, const Seekers& all, size_t enough, Candidates& out,
                          uint32_t* starts) {
  const CellView cells = view;  // copies that the stores below cannot alias
  const Seekers seekers = all;
  const Candidates room = out;
  uint32_t* found = room.found;
  size_t seeker = 0;
  starts[0] = 0;
  for (; seeker < seekers.count && found < room.found + enough; ++seeker) {
    const uint32_t code = seekers.codes[seeker] ^ code::seeker_flips;
    const auto cells_away = [&](int axis, int32_t ticks) HWY_ATTR {
      const int bits = axis == 0 ? code::length_bits : code::width_bits;
      return (static_cast<int32_t>(code >> 8 * axis & ((1U << bits) - 1)) + ticks) >> bits;
    };
    const int32_t begin = cells_away(0, -cells.reach), end = cells_away(0, cells.reach) + 1;
    const uint32_t* const own_first = found;
    for (ptrdiff_t z = cells_away(2, -cells.reach); z <= cells_away(2, cells.reach); ++z) {
      for (ptrdiff_t y = cells_away(1, -cells.reach); y <= cells_away(1, cells.reach); ++y) {
        const uint32_t* const here =
            cells.starts + seekers.cells[seeker] + y * cells.row_cells + z * cells.slab_cells;
        found = scan(cells, code, here[begin], here[end], found);
      }
    }
    fill(room.seeker + (own_first - room.found), room.seeker + (found - room.found), seekers.agents[seeker]);
    starts[seeker + 1] = found - room.found;
  }
  out.count = found - room.found;
  return seeker;
}

inline void keep_singly(const PairGeometry& geometry, const uint32_t* self, const Lists& lists) {
  uint32_t kept = 0;
  for (size_t list = 1, at = 0; list <= lists.count; lists.starts[list++] = kept) {
    for (; at < lists.starts[list]; ++at) {
      const Point &from = geometry.selves[self[at]], &to = geometry.others[lists.entries[at]];
      const Vec3 offset = nearest_image(to.vector() - from.vector(), geometry.period);
      lists.entries[kept] = lists.entries[at];
      kept += dot(offset, offset) < geometry.range * geometry.range && &from != &to ? 1 : 0;
    }
  }
}

#if HALO_VECTORS

HWY_NOINLINE void keep_by_vectors(const PairGeometry& given, uint32_t* self, const Lists& all) {
  const PairGeometry geometry = given;  // copies that the stores below cannot alias
  const Lists lists = all;
  uint32_t* const other = lists.entries;
  const size_t pairs = lists.starts[lists.count];
  const Vec3 period = geometry.period;
  const double half_period = 0.5 * std::min({period.x, period.y, period.z});
  const uint32_t one_kind = geometry.selves == geometry.others ? ~0U : 0;
  store_words(every_word(0), self + pairs);
  store_words(every_word(0), other + pairs);

  // The lists are tested as one, so that no loop ends where a branch cannot predict it. For each vector,
  // `self` is overwritten with how many were kept before it, and which in it. That gives the new starts.
  uint32_t kept = 0;
  for (size_t at = 0; at < pairs; at += lanes) {
    const auto in_range = [&](size_t first) HWY_ATTR __attribute__((always_inline)) {
      const Coordinates offset = transposed([&](size_t i) HWY_ATTR {
        return hn::Sub(load_point(geometry.others[other[first + i]]),
                       load_point(geometry.selves[self[first + i]]));
      });
      auto squares = squared_lengths(offset);
      if (HWY_UNLIKELY(!hn::AllFalse(Doubles(), hn::Ge(squares, every_double(half_period * half_period))))) {
        squares = squared_lengths({nearest_images(offset.x, period.x), nearest_images(offset.y, period.y),
                                   nearest_images(offset.z, period.z)});
      }
      return bits_of(hn::Lt(squares, every_double(geometry.range * geometry.range)));
    };
    const auto others = load_words(other + at);
    const uint32_t itself = one_kind & equal(others, load_words(self + at));
    const uint32_t hits = (in_range(at) | in_range(at + double_lanes) << double_lanes) & ~itself;
    store_words(compressed(others, hits), other + kept);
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

inline void keep_neighbours(const PairGeometry& geometry, uint32_t* self, const Lists& lists) {
#if HALO_VECTORS
  if (lists.starts[lists.count] > 4) return keep_by_vectors(geometry, self, lists);
#endif
  keep_singly(geometry, self, lists);
}

}  // namespace halo::HWY_NAMESPACE
