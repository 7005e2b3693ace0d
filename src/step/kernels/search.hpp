// Kernels::search_within and Kernels::search_across. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// Which of the codes `others` may be near the seeker in the same lane, whose mark is inverted. Bytes are
/// subtracted modulo 256, which is right for agents under two cells apart.
HWY_INLINE hn::Mask<Words> near(hn::Vec<Words> seekers, hn::Vec<Words> others, hn::Vec<Ints> limit) {
  const auto v = hn::Abs(hn::Sub(hn::BitCast(Chars(), seekers), hn::BitCast(Chars(), others)));
#if HWY_TARGET == HWY_AVX3
  const hn::Vec<Ints> squares{_mm512_madd_epi16(_mm512_maddubs_epi16(v.raw, v.raw), _mm512_set1_epi16(1))};
#else
  const hn::Vec<Ints> squares{_mm256_madd_epi16(_mm256_maddubs_epi16(v.raw, v.raw), _mm256_set1_epi16(1))};
#endif
  return hn::RebindMask(Words(), hn::Lt(squares, limit));
}

#if HWY_TARGET == HWY_AVX2

/// For each mask of eight lanes, the numbers of the lanes that are set, a byte each. Highway 1.0 has such
/// a table for its Compress, but g++ copies all of it to the stack in every call.
inline constexpr auto lanes_set = [] {
  std::array<uint64_t, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    for (size_t lane = lanes; lane-- > 0;) {
      if ((mask >> lane & 1) != 0) table[mask] = table[mask] << 8 | lane;
    }
  }
  return table;
}();

HWY_INLINE uint32_t bits_of(hn::Mask<Words> mask) {
  return _mm256_movemask_ps(_mm256_castsi256_ps(mask.raw));
}

HWY_INLINE hn::Vec<Words> compressed(hn::Vec<Words> items, size_t kept) {
  const __m128i from = _mm_loadl_epi64(reinterpret_cast<const __m128i*>(&lanes_set[kept]));
  return {_mm256_permutevar8x32_epi32(items.raw, _mm256_cvtepu8_epi32(from))};
}

#else

HWY_INLINE uint32_t bits_of(hn::Mask<Words> mask) { return mask.raw; }

HWY_INLINE hn::Vec<Words> compressed(hn::Vec<Words> items, size_t kept) {
  return {_mm512_maskz_compress_epi32(kept, items.raw)};
}

#endif

/// Appends the agents at the places from `from` to `to` that may be near `code`.
HWY_INLINE uint32_t* scan(const CellView& cells, uint32_t code, size_t from, size_t to, uint32_t* out) {
  const auto append = [&](size_t length) HWY_ATTR {
    const auto hits =
        near(hn::Set(Words(), code), hn::LoadU(Words(), cells.codes + from), hn::Set(Ints(), cells.limit));
    const size_t kept = _bzhi_u64(bits_of(hits), length);
    hn::StoreU(compressed(hn::LoadU(Words(), cells.agents + from), kept), Words(), out);
    out += _mm_popcnt_u64(kept);
  };
  size_t length = to - from;
  for (; HWY_UNLIKELY(length > lanes); length -= lanes, from += lanes) append(lanes);
  append(length);  // even if there are none: a branch that skipped it could not be predicted
  return out;
}

HWY_INLINE void fill(uint32_t* from, const uint32_t* to, uint32_t value) {
  do {
    hn::StoreU(hn::Set(Words(), value), Words(), from);
    from += lanes;
  } while (HWY_UNLIKELY(from < to));
}

#else

inline uint32_t* scan(const CellView& cells, uint32_t code, size_t from, size_t to, uint32_t* out) {
  for (size_t place = from; place < to; ++place) {
    int32_t squares = 0;
    for (int shift = 0; shift < 32; shift += 8) {
      const auto difference = static_cast<int8_t>((cells.codes[place] >> shift) - (code >> shift));
      squares += difference * difference;
    }
    *out = cells.agents[place];
    out += squares < cells.limit ? 1 : 0;
  }
  return out;
}

inline void fill(uint32_t* from, const uint32_t* to, uint32_t value) {
  while (from < to) *from++ = value;
}

#endif

/// One seeker at a time, and a row of cells at a time.
template <bool within>
size_t search(const CellView& view, const Seekers& all, size_t first, size_t enough, Candidates& out) {
  const CellView cells = view;  // copies that the stores below cannot alias
  const Seekers seekers = all;
  const Candidates room = out;
  const ptrdiff_t row = cells.row_cells;
  const ptrdiff_t slab = cells.slab_cells;
  uint32_t* found = room.found;
  size_t seeker = first;
  for (; seeker < seekers.count && found < room.found + enough; ++seeker) {
    const uint32_t code = seekers.codes[seeker] ^ code::seeker_flips;
    const uint32_t* const here = cells.starts + seekers.cells[seeker];
    const uint32_t* const own_first = found;
    const auto scan_row = [&](const uint32_t* middle, ptrdiff_t reach = 1) HWY_ATTR {
      found = scan(cells, code, middle[-reach], middle[reach + 1], found);
    };
    const auto scan_slab = [&](const uint32_t* middle) HWY_ATTR {
      scan_row(middle - row);
      scan_row(middle);
      scan_row(middle + row);
    };
    if constexpr (within) {
      found = scan(cells, code, seeker + 1, here[2], found);
      scan_row(here + row);
      scan_slab(here + slab);
    } else if (cells.wide) {
      for (ptrdiff_t z = -2; z <= 2; ++z) {
        for (ptrdiff_t y = -2; y <= 2; ++y) scan_row(here + y * row + z * slab, 2);
      }
    } else {
      for (ptrdiff_t z = -1; z <= 1; ++z) scan_slab(here + z * slab);
    }
    fill(room.seeker + (own_first - room.found), room.seeker + (found - room.found), seekers.agents[seeker]);
  }
  out.count = found - room.found;
  return seeker;
}

#if HWY_TARGET == HWY_AVX3

/// 32 items in two registers, from which each lane can pick any.
struct Stretch {
  static constexpr uint32_t size = 32;
  hn::Vec<Words> low, high;

  explicit Stretch(const uint32_t* items)
      : low(hn::LoadU(Words(), items)), high(hn::LoadU(Words(), items + lanes)) {}
  hn::Vec<Words> operator[](hn::Vec<Words> places) const {
    return {_mm512_permutex2var_epi32(low.raw, places.raw, high.raw)};
  }
};

// A row seldom has sixteen candidates for one seeker. So here each lane is a seeker, and walks its own
// run. Sixteen seekers that follow each other have runs that lie close, and are held in registers.
inline size_t search_within(const CellView& view, const Seekers& all, size_t first, size_t enough,
                            Candidates& out) {
  const Words words;
  const CellView cells = view;
  const Seekers seekers = all;
  const Candidates room = out;
  const auto every = [&](uint32_t value) HWY_ATTR { return hn::Set(words, value); };
  size_t count = 0;
  auto seeker = static_cast<uint32_t>(first);
  const auto iota = hn::Iota(words, 0);
  while (seeker < seekers.count && count < enough) {
    const uint32_t first_cell = seekers.cells[seeker];
    const auto cell = hn::Sub(hn::LoadU(words, seekers.cells + seeker), every(first_cell));
    const auto seeking = hn::And(hn::FirstN(words, HWY_MIN(seekers.count - seeker, lanes)),
                                 hn::Lt(cell, every(Stretch::size - 3)));
    const auto group = static_cast<uint32_t>(hn::CountTrue(words, seeking));
    const uint32_t last_cell = seekers.cells[seeker + group - 1] - first_cell;
    const auto codes = hn::Xor(hn::LoadU(words, seekers.codes + seeker), every(code::seeker_flips));
    const auto agents = hn::LoadU(words, seekers.agents + seeker);

    // Where cells are wider than the range, most seekers are too far from some faces to look beyond them.
    const auto within_cell = [&](int axis) HWY_ATTR {
      return hn::And(hn::ShiftRightSame(codes, 8 * axis), every(code::ticks_per_cell - 1));
    };
    const auto sees_back = [&](int axis) HWY_ATTR { return hn::Lt(within_cell(axis), every(cells.reach)); };
    const auto sees_on = [&](int axis) HWY_ATTR {
      return hn::Gt(hn::Add(within_cell(axis), every(cells.reach)), every(code::ticks_per_cell - 1));
    };
    const auto run_begin = hn::IfThenElse(sees_back(0), cell, hn::Add(cell, every(1)));
    const auto run_end = hn::Add(cell, hn::IfThenElse(sees_on(0), every(3), every(2)));

    const auto walk = [&](hn::Mask<Words> walkers, hn::Vec<Words> from, hn::Vec<Words> to, uint32_t begin,
                          uint32_t end) HWY_ATTR {
      for (; begin < end; begin += Stretch::size) {
        const Stretch other_codes(cells.codes + begin);
        const Stretch other_agents(cells.agents + begin);
        auto at = hn::Sub(hn::Max(from, every(begin)), every(begin));
        const auto stop = hn::IfThenElseZero(
            walkers, hn::Min(hn::Sub(hn::Max(to, every(begin)), every(begin)), every(Stretch::size)));
        for (auto walking = hn::Lt(at, stop); !hn::AllFalse(words, walking); walking = hn::Lt(at, stop)) {
          const auto hits = hn::And(walking, near(codes, other_codes[at], hn::Set(Ints(), cells.limit)));
          hn::StoreU(hn::Compress(agents, hits), words, room.seeker + count);
          hn::StoreU(hn::Compress(other_agents[at], hits), words, room.found + count);
          count += hn::CountTrue(words, hits);
          at = hn::Add(at, every(1));
        }
      }
    };
    const uint32_t* const before = cells.starts + first_cell - 1;
    const auto walk_row = [&](hn::Mask<Words> walkers, uint32_t row) HWY_ATTR {
      const Stretch starts(before + row);
      walk(walkers, starts[run_begin], starts[run_end], before[row], before[row + last_cell + 3]);
    };
    const auto above = hn::And(seeking, sees_on(2));
    walk(seeking, hn::Add(iota, every(seeker + 1)), Stretch(before)[run_end], seeker + 1,
         before[last_cell + 3]);
    walk_row(hn::And(seeking, sees_on(1)), cells.row_cells);
    walk_row(hn::And(above, sees_back(1)), cells.slab_cells - cells.row_cells);
    walk_row(above, cells.slab_cells);
    walk_row(hn::And(above, sees_on(1)), cells.slab_cells + cells.row_cells);
    seeker += group;
  }
  out.count = count;
  return seeker;
}

#else

constexpr Kernels::Search* search_within = search<true>;

#endif

}  // namespace halo::HWY_NAMESPACE
