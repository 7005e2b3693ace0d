// The loops over points and pairs that differ from the engine's. They may read and write a vector past any
// end.
#pragma once

#include <immintrin.h>

#include "step/simd.hpp"

namespace halo::in_place {

#ifdef STREAMING_STORES
constexpr bool streams_stores = true;  ///< the next generation is written past the caches
#else
constexpr bool streams_stores = false;
#endif

struct Lanes4 {
  __m512d x, y, z, w;
};

/// `two(i)` gives the points 2i and 2i + 1.
[[gnu::always_inline]] inline Lanes4 transposed(const auto& two) {
  const auto xy = _mm512_setr_epi64(0, 4, 8, 12, 1, 5, 9, 13),
             zw = _mm512_setr_epi64(2, 6, 10, 14, 3, 7, 11, 15);
  const __m512d p = two(0), q = two(1), r = two(2), s = two(3);
  const auto a = _mm512_permutex2var_pd(p, xy, q), b = _mm512_permutex2var_pd(r, xy, s);
  const auto c = _mm512_permutex2var_pd(p, zw, q), d = _mm512_permutex2var_pd(r, zw, s);
  return {_mm512_shuffle_f64x2(a, b, 0x44), _mm512_shuffle_f64x2(a, b, 0xee),
          _mm512_shuffle_f64x2(c, d, 0x44), _mm512_shuffle_f64x2(c, d, 0xee)};
}

[[gnu::always_inline]] inline Lanes4 load_points(const Point* at) {
  return transposed([&](int i) { return _mm512_loadu_pd(at + 2 * i); });
}

/// Slots that are not `used` are marked as fast, since a kept pair may name them.
[[gnu::always_inline]] inline void store_points(const Lanes4& v, Point* at, bool streams, __mmask8 used) {
  const __m512d w = _mm512_mask_mov_pd(_mm512_set1_pd(INFINITY), used, v.w);
  const __m512d xy[] = {_mm512_shuffle_f64x2(v.x, v.y, 0x44), _mm512_shuffle_f64x2(v.x, v.y, 0xee)};
  const __m512d zw[] = {_mm512_shuffle_f64x2(v.z, w, 0x44), _mm512_shuffle_f64x2(v.z, w, 0xee)};
  for (int i = 0; i < 4; ++i) {
    const int j = i % 2 * 2;
    const auto from = _mm512_setr_epi64(j, j + 4, j + 8, j + 12, j + 1, j + 5, j + 9, j + 13);
    const __m512d two = _mm512_permutex2var_pd(xy[i / 2], from, zw[i / 2]);
    streams ? _mm512_stream_pd(&at[2 * i].x, two) : _mm512_store_pd(&at[2 * i].x, two);
  }
}

/// As Kernels::locate, with no scalar end. Points from `own` on are ghosts.
[[gnu::noinline]] inline void locate(const Lattice lattice, std::span<const Point> points, size_t own,
                                     uint32_t* cells, uint32_t* codes) {
  using Eight [[gnu::vector_size(32)]] = int32_t;
  for (size_t i = 0; i < points.size(); i += 8) {
    const __mmask32 used = _bzhi_u32(~0U, 4 * std::min<size_t>(points.size() - i, 8));
    const Lanes4 at =
        transposed([&](int j) { return _mm512_maskz_loadu_pd(used >> 8 * j, points.data() + i + 2 * j); });
    const auto ticks = [](const Lattice::Axis& axis, __m512d place) {
      place -= axis.centre;
      place -= _mm512_roundscale_pd(place * axis.per_period, 0) * axis.period;
      return (Eight)_mm512_cvttpd_epi32(place * axis.scale + axis.shift);
    };
    const Eight x = ticks(lattice.axes[0], at.x), y = ticks(lattice.axes[1], at.y),
                z = ticks(lattice.axes[2], at.z);
    const Eight cell = (x >> 4) + (y >> 6) * int(lattice.row_cells) + (z >> 6) * int(lattice.slab_cells);
    const Eight mark =
        Eight{0, 1, 2, 3, 4, 5, 6, 7} + int(i) < int(own) ? int(code::own_mark) : int(code::ghost_mark);
    _mm256_storeu_epi32(cells + i, (__m256i)cell);
    _mm256_storeu_epi32(codes + i, (__m256i)((x & 255) | (y & 255) << 8 | (z & 255) << 16 | mark));
  }
}

/// Which agents of a pair must not be fast.
enum class Slow { either, other, both };

struct Sieve {
  const Point *selves, *others;
  Vec3 period;
  double range;
  Slow slow;
};

struct Listed {
  alignas(64) uint32_t self[1 << 18], other[1 << 18];
  size_t count = 0;
};

/// Pairs that are in range, and their terms.
struct Near {
  static constexpr size_t room = 272;
  alignas(64) uint32_t self[room], other[room];
  alignas(64) double dx[room], dy[room], dz[room];
  alignas(64) int32_t x[room], y[room], z[room];
  size_t count = 0;

  /// At most 16 may be left.
  void drop(size_t done) {
    const auto shift = [&](auto& column) { std::memmove(column, column + done, 16 * sizeof column[0]); };
    shift(self), shift(other), shift(dx), shift(dy), shift(dz);
    count -= done;
  }
};

/// Appends the candidates that are in range to `out`. As Kernels::measure, but the rest are left out.
template <bool with_offsets, bool oriented = false>
[[gnu::noinline]] void sift(const Sieve sieve, const uint32_t* self, const uint32_t* other, size_t count,
                            auto& out, const Id* ids = nullptr) {
  const __mmask8 subtracted = sieve.slow == Slow::both ? 0xff : 0x77,
                 ignored = sieve.slow == Slow::either ? 0xff : 0;
  const __m512d zero{}, far = _mm512_set1_pd(0.25 * sieve.period.x * sieve.period.x);
  size_t kept = out.count;
  __mmask8 coincident = 0;
  alignas(32) uint32_t last_selves[8], last_others[8];
  for (size_t i = 0; i < count; i += 8) {
    const uint32_t *a = self + i, *b = other + i;
    __mmask8 near = 255;
    if (count - i < 8) [[unlikely]] {
      near = _bzhi_u32(255, count - i);
      _mm256_store_epi32(last_selves, _mm256_mask_loadu_epi32(_mm256_set1_epi32(*a), near, a)),
          a = last_selves;
      _mm256_store_epi32(last_others, _mm256_mask_loadu_epi32(_mm256_set1_epi32(*b), near, b)),
          b = last_others;
    }
    const auto two = [](const Point* points, const uint32_t* at) {
      return _mm512_insertf64x4(_mm512_castpd256_pd512(_mm256_load_pd(&points[at[0]].x)),
                                _mm256_load_pd(&points[at[1]].x), 1);
    };
    Lanes4 d = transposed([&](int j) {
      const __m512d to = two(sieve.others, b + 2 * j);
      return _mm512_mask_sub_pd(to, subtracted, to, two(sieve.selves, a + 2 * j));
    });
    __m512d squared = d.x * d.x + d.y * d.y + d.z * d.z;
    if (_mm512_cmp_pd_mask(squared, far, _CMP_GE_OQ) != 0) [[unlikely]] {
      const auto wrap = [](__m512d v, double period) {
        return v > period / 2 ? v - period : v < -period / 2 ? v + period : v;
      };
      d.x = wrap(d.x, sieve.period.x), d.y = wrap(d.y, sieve.period.y);
      squared = d.x * d.x + d.y * d.y + d.z * d.z;
    }
    near &= ignored | ~_mm512_fpclass_pd_mask(d.w, 0x99);
    near = _mm512_mask_cmp_pd_mask(near, squared, _mm512_set1_pd(sieve.range * sieve.range), _CMP_LT_OQ);
    __m256i selves = _mm256_loadu_epi32(a), others = _mm256_loadu_epi32(b);
    if constexpr (oriented) {
      const __mmask8 turned = _mm512_cmp_pd_mask(d.z != zero   ? d.z
                                                 : d.y != zero ? d.y
                                                               : d.x,
                                                 zero, _CMP_LT_OQ);
      for (__m512d* v : {&d.x, &d.y, &d.z}) *v = _mm512_mask_sub_pd(*v, turned, zero, *v);
      selves = _mm256_mask_mov_epi32(selves, turned,
                                     std::exchange(others, _mm256_mask_mov_epi32(others, turned, selves)));
      coincident |= _mm512_mask_cmp_pd_mask(near, squared, zero, _CMP_EQ_OQ);
    }
    _mm256_storeu_epi32(out.self + kept, _mm256_maskz_compress_epi32(near, selves));
    _mm256_storeu_epi32(out.other + kept, _mm256_maskz_compress_epi32(near, others));
    if constexpr (with_offsets) {
      _mm512_storeu_pd(out.dx + kept, _mm512_maskz_compress_pd(near, d.x));
      _mm512_storeu_pd(out.dy + kept, _mm512_maskz_compress_pd(near, d.y));
      _mm512_storeu_pd(out.dz + kept, _mm512_maskz_compress_pd(near, d.z));
    }
    kept += std::popcount(near);
  }
  if constexpr (oriented) {
    for (size_t i = out.count; coincident != 0 && i < kept; ++i) {
      if (Vec3{out.dx[i], out.dy[i], out.dz[i]} == Vec3{} && ids[out.other[i]] < ids[out.self[i]])
        std::swap(out.self[i], out.other[i]);
    }
  }
  out.count = kept;
}

/// Of the slots from `first` on. Sixteen more take the terms of other tiles' agents.
struct Sums {
  detail::ExactSum* of;
  uint32_t first, count;
};

/// As Kernels::accumulate, for an antisymmetric sum.
[[gnu::noinline]] inline void accumulate(const Near& pairs, size_t count, const Sums selves,
                                         const Sums others) {
  alignas(64) uint32_t self[Near::room], other[Near::room];
  alignas(64) int32_t terms[4 * Near::room];
  const auto lanes = _mm512_setr_epi32(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15);
  const auto across = _mm512_setr_epi32(0, 4, 8, 12, 1, 5, 9, 13, 2, 6, 10, 14, 3, 7, 11, 15);
  for (size_t i = 0; i < count; i += 16) {
    const __mmask16 used = _bzhi_u32(0xffff, std::min<size_t>(count - i, 16));
    const auto make_local = [&](const uint32_t* slots, const Sums& sums, uint32_t* out) {
      const auto spare = _mm512_add_epi32(lanes, _mm512_set1_epi32(sums.count));
      const auto local = _mm512_sub_epi32(_mm512_load_epi32(slots + i), _mm512_set1_epi32(sums.first));
      _mm512_store_epi32(out + i, _mm512_slli_epi32(_mm512_mask_min_epu32(spare, used, local, spare), 5));
    };
    make_local(pairs.self, selves, self), make_local(pairs.other, others, other);
    const auto load = [&](const int32_t* column) {
      return _mm512_permutexvar_epi32(across, _mm512_load_epi32(column + i));
    };
    const auto x = load(pairs.x), y = load(pairs.y), z = load(pairs.z),
               bad = _mm512_set1_epi32(detail::bad_term);
    const auto n = _mm512_mask_or_epi32(_mm512_set1_epi32(1), _mm512_cmpeq_epi32_mask(x, bad),
                                        _mm512_set1_epi32(1), bad);
    const auto a = _mm512_unpacklo_epi32(x, y), b = _mm512_unpacklo_epi32(z, n);
    const auto c = _mm512_unpackhi_epi32(x, y), d = _mm512_unpackhi_epi32(z, n);
    _mm512_store_epi32(terms + 4 * i, _mm512_unpacklo_epi64(a, b));
    _mm512_store_epi32(terms + 4 * i + 16, _mm512_unpackhi_epi64(a, b));
    _mm512_store_epi32(terms + 4 * i + 32, _mm512_unpacklo_epi64(c, d));
    _mm512_store_epi32(terms + 4 * i + 48, _mm512_unpackhi_epi64(c, d));
  }
  const auto add = [](detail::ExactSum* sums, uint32_t bytes, __m256i term) {
    *reinterpret_cast<__m256i*>(reinterpret_cast<char*>(sums) + bytes) += term;
  };
  for (size_t first = 0; first < count; first += 8) {
    for (size_t j = 0; j < 8; ++j) {
      const __m256i term = _mm256_cvtepi32_epi64(_mm_load_epi32(terms + 4 * (first + j)));
      add(selves.of, self[first + j], term);
      add(others.of, other[first + j], _mm256_mask_sub_epi64(term, 7, __m256i{}, term));
    }
  }
}

}  // namespace halo::in_place
