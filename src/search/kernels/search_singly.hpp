// The plain form of the searches, for a few seekers or without vectors. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// A bit for each code from `others` on that may be near the seeker in its lane, whose tag is inverted.
/// Bytes are subtracted modulo 256, which is right for agents under two widths apart.
HWY_INLINE uint32_t near(hn::Vec<Words> seekers, const uint32_t* others, int32_t limit) {
  return less(squared_distances(seekers, load_words(others)), every_word(limit));
}

/// Appends the agents at the places from `from` to `to` that may be near `code`, with some bits `added`.
HWY_INLINE uint32_t* scan(const CellView& cells, uint32_t code, size_t from, size_t to, uint32_t added,
                          uint32_t* out) {
  do {  // even if there are none: a branch that skipped it could not be predicted
    const uint32_t hits = near(every_word(code), cells.codes + from, cells.limit) & filled_by(to - from);
    store_words(compressed(hn::Or(load_words(cells.agents + from), every_word(added)), hits), out);
    out += std::popcount(hits);
    from += lanes;
  } while (HWY_UNLIKELY(from < to));
  return out;
}

HWY_INLINE void fill(uint32_t* from, const uint32_t* to, uint32_t value) {
  do {
    store_words(every_word(value), from);
    from += lanes;
  } while (HWY_UNLIKELY(from < to));
}

#else

inline uint32_t* scan(const CellView& cells, uint32_t code, size_t from, size_t to, uint32_t added,
                      uint32_t* out) {
  for (size_t place = from; place < to; ++place) {
    int32_t squares = 0;
    for (int shift = 0; shift < 32; shift += 8) {
      const auto difference = static_cast<int8_t>((cells.codes[place] >> shift) - (code >> shift));
      squares += difference * difference;
    }
    *out = cells.agents[place] | added;
    out += squares < cells.limit ? 1 : 0;
  }
  return out;
}

inline void fill(uint32_t* from, const uint32_t* to, uint32_t value) {
  while (from < to) *from++ = value;
}

#endif

/// Scans the rows that are within the reach of one seeker.
template <bool within>
HWY_INLINE uint32_t* scan_rows(const CellView& cells, const Seekers& seekers, size_t seeker, uint32_t added,
                               uint32_t* found) {
  const uint32_t code = seekers.codes[seeker] ^ code::seeker_flips;
  const auto cells_away = [&](int axis, int32_t ticks) HWY_ATTR {
    const int bits = axis == 0 ? code::length_bits : code::width_bits;
    return (static_cast<int32_t>(code >> 8 * axis & ((1U << bits) - 1)) + ticks) >> bits;
  };
  const int32_t begin = cells_away(0, -cells.reach);
  const int32_t end = cells_away(0, cells.reach) + 1;
  for (ptrdiff_t z = within ? 0 : cells_away(2, -cells.reach); z <= cells_away(2, cells.reach); ++z) {
    for (ptrdiff_t y = within && z == 0 ? 0 : cells_away(1, -cells.reach); y <= cells_away(1, cells.reach);
         ++y) {
      const uint32_t* const here =
          cells.starts + seekers.cells[seeker] + y * cells.row_cells + z * cells.slab_cells;
      found =
          scan(cells, code, within && z == 0 && y == 0 ? seeker + 1 : here[begin], here[end], added, found);
    }
  }
  return found;
}

template <bool within>
size_t search_singly(const CellView& view, const Seekers& all, size_t first, size_t enough, Candidates& out) {
  const CellView cells = view;  // copies that the stores below cannot alias
  const Seekers seekers = all;
  const Candidates room = out;
  uint32_t* found = room.found;
  size_t seeker = first;
  for (; seeker < seekers.count && found < room.found + enough; ++seeker) {
    const uint32_t* const own_first = found;
    found = scan_rows<within>(cells, seekers, seeker, 0, found);
    fill(room.seeker + (own_first - room.found), room.seeker + (found - room.found), seekers.agents[seeker]);
  }
  out.count = found - room.found;
  return seeker;
}

}  // namespace halo::HWY_NAMESPACE
