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

inline size_t search_each(std::span<const ListSearch> searches, size_t enough, Candidates& out,
                          uint32_t* starts) {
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
