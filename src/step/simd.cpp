#include "step/simd.hpp"

// Highway compiles this file once for each instruction set.
#define HWY_DISABLED_TARGETS (HWY_SSSE3 | HWY_SSE4 | HWY_AVX3_DL)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "step/simd.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace halo::HWY_NAMESPACE {
namespace {

// Bytes of two codes are subtracted modulo 256, which is right for agents under two cells apart. A ghost
// that seeks keeps the fourth byte of the difference, which puts every other ghost out of reach.
constexpr uint32_t kept_bytes(uint32_t code) { return code >= CellView::ghost_mark ? ~0U : 0xffffffU; }

/// Places in a CellView.
struct Run {
  uint32_t from, length;
};

#if HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2

namespace hn = hwy::HWY_NAMESPACE;
using Words = hn::ScalableTag<uint32_t>;
using Ints = hn::ScalableTag<int32_t>;
using Chars = hn::ScalableTag<int8_t>;
constexpr uint32_t lanes = hn::MaxLanes(Words());

/// The sum of the squares of each four bytes, none of which is negative.
HWY_INLINE hn::Vec<Ints> sums_of_squares(hn::Vec<Chars> v) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_madd_epi16(_mm512_maddubs_epi16(v.raw, v.raw), _mm512_set1_epi16(1))};
#else
  return {_mm256_madd_epi16(_mm256_maddubs_epi16(v.raw, v.raw), _mm256_set1_epi16(1))};
#endif
}

/// Which of the codes `others` may be near the code in the same lane of `own`.
HWY_INLINE hn::Mask<Words> near(const CellView& cells, hn::Vec<Words> own, hn::Vec<Words> others) {
  const auto position = hn::Set(Words(), 0xffffffU);
  const auto kept =
      hn::Or(position, hn::BitCast(Words(), hn::ShiftRight<7>(hn::ShiftLeft<1>(hn::BitCast(Ints(), own)))));
  const auto differences =
      hn::Sub(hn::BitCast(Chars(), others), hn::BitCast(Chars(), hn::And(own, position)));
  const auto squares = sums_of_squares(hn::Abs(hn::And(differences, hn::BitCast(Chars(), kept))));
  return hn::RebindMask(Words(), hn::Lt(squares, hn::Set(Ints(), cells.limit)));
}

#if HWY_TARGET == HWY_AVX2
/// For each mask of eight lanes, the numbers of the lanes that are set, a byte each. Highway 1.0 has such
/// a table for its Compress, but g++ copies all of it to the stack in every call.
constexpr auto lanes_set = [] {
  std::array<uint64_t, 256> table{};
  for (size_t mask = 0; mask < table.size(); ++mask) {
    for (size_t lane = lanes; lane-- > 0;) {
      if ((mask >> lane & 1) != 0) table[mask] = table[mask] << 8 | lane;
    }
  }
  return table;
}();
#endif

HWY_INLINE uint32_t* append(hn::Vec<Words> agents, hn::Mask<Words> hits, uint32_t* out) {
#if HWY_TARGET == HWY_AVX2
  const uint64_t& set = lanes_set[static_cast<uint32_t>(_mm256_movemask_ps(_mm256_castsi256_ps(hits.raw)))];
  const __m256i from = _mm256_cvtepu8_epi32(_mm_loadl_epi64(reinterpret_cast<const __m128i*>(&set)));
  hn::StoreU(hn::Vec<Words>{_mm256_permutevar8x32_epi32(agents.raw, from)}, Words(), out);
#else
  hn::StoreU(hn::Compress(agents, hits), Words(), out);
#endif
  return out + hn::CountTrue(Words(), hits);
}

/// Appends the agents in the runs that may be near `code`.
template <size_t count>
HWY_INLINE uint32_t* scan(const CellView& cells, uint32_t code, const std::array<Run, count>& runs,
                          uint32_t* out) {
  const auto hits_at = [&](uint32_t from, uint32_t length) HWY_ATTR {
    return hn::And(near(cells, hn::Set(Words(), code), hn::LoadU(Words(), cells.codes + from)),
                   hn::FirstN(Words(), length));
  };
  HWY_UNROLL(9)
  for (const Run& run : runs) {
    // An empty run is scanned too: a branch that skipped it could not be predicted.
    out = append(hn::LoadU(Words(), cells.agents + run.from), hits_at(run.from, HWY_MIN(run.length, lanes)),
                 out);
    for (uint32_t from = run.from + lanes, end = run.from + run.length; HWY_UNLIKELY(from < end);
         from += lanes) {
      out = append(hn::LoadU(Words(), cells.agents + from), hits_at(from, HWY_MIN(end - from, lanes)), out);
    }
  }
  return out;
}

HWY_INLINE void fill(uint32_t* from, const uint32_t* to, uint32_t value) {
  do {
    hn::StoreU(hn::Set(Words(), value), Words(), from);
    from += lanes;
  } while (from < to);
}

/// Philox with one agent in each 64-bit lane. The upper halves of the lanes hold rubbish until the end.
size_t draw_vectors(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) {
  const hn::ScalableTag<uint64_t> pairs;
  const auto times = [](auto lane, uint32_t factor) HWY_ATTR {
    return hn::MulEven(hn::BitCast(Words(), lane), hn::Set(Words(), factor));
  };
  size_t done = 0;
  for (; done + lanes / 2 <= count; done += lanes / 2) {
    auto a = hn::Zero(pairs);
    auto c = a;
    hn::LoadInterleaved2(pairs, &ids[done].high, a, c);
    auto b = hn::ShiftRight<32>(a);
    auto d = hn::ShiftRight<32>(c);
    HWY_UNROLL(10)
    for (uint64_t round = 0; round < 10; ++round) {
      const auto first = times(a, PHILOX_M4x32_0);
      const auto second = times(c, PHILOX_M4x32_1);
      a = hn::Xor(hn::Xor(hn::ShiftRight<32>(second), b), hn::Set(pairs, key + round * PHILOX_W32_0));
      c = hn::Xor(hn::Xor(hn::ShiftRight<32>(first), d), hn::Set(pairs, (key >> 32) + round * PHILOX_W32_1));
      b = second;
      d = first;
    }
    const auto low = hn::Set(pairs, 0xffffffffU);
    hn::StoreInterleaved2(hn::Or(hn::And(a, low), hn::ShiftLeft<32>(b)),
                          hn::Or(hn::And(c, low), hn::ShiftLeft<32>(d)), pairs,
                          reinterpret_cast<uint64_t*>(out + done));
  }
  return done;
}

#else

uint32_t* scan(const CellView& cells, uint32_t code, std::span<const Run> runs, uint32_t* out) {
  for (const Run& run : runs) {
    for (uint32_t place = run.from; place < run.from + run.length; ++place) {
      const uint32_t other = cells.codes[place] & kept_bytes(code);
      int32_t squares = 0;
      for (int shift = 0; shift < 32; shift += 8) {
        const auto difference = static_cast<int8_t>((other >> shift) - ((code & 0xffffffU) >> shift));
        squares += difference * difference;
      }
      *out = cells.agents[place];
      out += squares < cells.limit ? 1 : 0;
    }
  }
  return out;
}

void fill(uint32_t* from, const uint32_t* to, uint32_t value) {
  while (from < to) *from++ = value;
}

size_t draw_vectors(const Id*, size_t, uint64_t, detail::RandomWords*) { return 0; }

#endif

template <bool within>
size_t search(const CellView& view, const Seekers& all, size_t first, size_t enough, Candidates& out) {
  const CellView cells = view;  // copies that the stores below cannot alias
  const Seekers seekers = all;
  const Candidates room = out;
  uint32_t* found = room.found;
  size_t seeker = first;
  for (; seeker < seekers.count && found < room.found + enough; ++seeker) {
    const uint32_t code = seekers.codes[seeker];
    const uint32_t* const here = cells.starts + seekers.cells[seeker];
    const uint32_t* const own_first = found;
    const auto row = [&](ptrdiff_t y, ptrdiff_t z, ptrdiff_t reach = 1) HWY_ATTR {
      const uint32_t* const middle = here + y * cells.row_cells + z * cells.slab_cells;
      return Run{middle[-reach], middle[reach + 1] - middle[-reach]};
    };
    if constexpr (within) {
      const auto next = static_cast<uint32_t>(seeker + 1);
      found = scan(cells, code,
                   std::array{Run{next, here[2] - next}, row(1, 0), row(-1, 1), row(0, 1), row(1, 1)}, found);
    } else if (cells.wide) {
      for (ptrdiff_t z = -2; z <= 2; ++z) {
        found =
            scan(cells, code,
                 std::array{row(-2, z, 2), row(-1, z, 2), row(0, z, 2), row(1, z, 2), row(2, z, 2)}, found);
      }
    } else {
      found = scan(cells, code,
                   std::array{row(-1, -1), row(0, -1), row(1, -1), row(-1, 0), row(0, 0), row(1, 0),
                              row(-1, 1), row(0, 1), row(1, 1)},
                   found);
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
size_t search_within(const CellView& view, const Seekers& all, size_t first, size_t enough, Candidates& out) {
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
    const auto codes = hn::LoadU(words, seekers.codes + seeker);
    const auto agents = hn::LoadU(words, seekers.agents + seeker);

    // Where cells are wider than the range, most seekers are too far from some faces to look beyond them.
    const auto within_cell = [&](int axis) HWY_ATTR {
      return hn::And(hn::ShiftRightSame(codes, 8 * axis), every(CellView::ticks_per_cell - 1));
    };
    const auto sees_back = [&](int axis) HWY_ATTR { return hn::Lt(within_cell(axis), every(cells.reach)); };
    const auto sees_on = [&](int axis) HWY_ATTR {
      return hn::Gt(hn::Add(within_cell(axis), every(cells.reach)), every(CellView::ticks_per_cell - 1));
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
          const auto hits = hn::And(walking, near(cells, codes, other_codes[at]));
          append(agents, hits, room.seeker + count);
          append(other_agents[at], hits, room.found + count);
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

void draw(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) {
  for (size_t i = draw_vectors(ids, count, key, out); i < count; ++i) out[i] = detail::philox(ids[i], key);
}

[[maybe_unused]] Kernels kernels(Simd simd) { return {simd, search_within, search<false>, draw}; }

}  // namespace
}  // namespace halo::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace halo {

Kernels kernels_for([[maybe_unused]] Simd most) {
#if HWY_ARCH_X86_64
  const int64_t supported = hwy::SupportedTargets();
  if (most >= Simd::avx512 && (supported & HWY_AVX3) != 0) return N_AVX3::kernels(Simd::avx512);
  if (most >= Simd::avx2 && (supported & HWY_AVX2) != 0) return N_AVX2::kernels(Simd::avx2);
#endif
  return HWY_STATIC_DISPATCH(kernels)(Simd::scalar);
}

}  // namespace halo
#endif
