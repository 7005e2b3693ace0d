// Kernels::measure and Kernels::accumulate: the stages before and after a model's term. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

/// What a bad term adds to ExactSum::terms: it counts, and makes the total negative.
constexpr int32_t bad_count = INT32_MIN + 1;

#if HALO_VECTORS

HWY_INLINE hn::Vec<Doubles> squared_lengths(const Coordinates& v) {
  return hn::Add(hn::Add(hn::Mul(v.x, v.x), hn::Mul(v.y, v.y)), hn::Mul(v.z, v.z));
}

HWY_INLINE hn::Vec<Doubles> nearest_images(hn::Vec<Doubles> differences, double period) {
  const auto beyond = hn::Gt(hn::Abs(differences), hn::Set(Doubles(), 0.5 * period));
  return hn::Sub(differences,
                 hn::IfThenElseZero(beyond, hn::CopySignToAbs(hn::Set(Doubles(), period), differences)));
}

/// Measures the first `count` pairs, which fill whole vectors.
template <bool oriented>
bool measure_vectors(const PairGeometry geometry, const uint32_t* self, const uint32_t* other, size_t count,
                     PairColumns& pairs) {
  const Vec3 period = geometry.period;
  const double half_period = 0.5 * std::min({period.x, period.y, period.z});
  const auto zero = every_double(0);
  auto nearest = every_double(1);
  for (size_t at = 0; at < count; at += double_lanes) {
    const Coordinates offset = transposed([&](size_t i) HWY_ATTR {
      return hn::Sub(load_point(geometry.others[other[at + i]]), load_point(geometry.selves[self[at + i]]));
    });
    hn::Store(offset.x, Doubles(), &pairs.dx[at]);
    hn::Store(offset.y, Doubles(), &pairs.dy[at]);
    hn::Store(offset.z, Doubles(), &pairs.dz[at]);
  }
  for (size_t at = 0; at < count; at += double_lanes) {
    Coordinates offset{hn::Load(Doubles(), &pairs.dx[at]), hn::Load(Doubles(), &pairs.dy[at]),
                       hn::Load(Doubles(), &pairs.dz[at])};
    auto squares = squared_lengths(offset);
    if (HWY_UNLIKELY(!hn::AllFalse(Doubles(), hn::Ge(squares, every_double(half_period * half_period))))) {
      offset = {nearest_images(offset.x, period.x), nearest_images(offset.y, period.y),
                nearest_images(offset.z, period.z)};
      squares = squared_lengths(offset);
    }
    auto factor = every_double(1);
    if constexpr (oriented) {
      const auto flat = hn::IfThenElse(hn::Eq(offset.y, zero), offset.x, offset.y);
      factor = hn::CopySignToAbs(factor, hn::IfThenElse(hn::Eq(offset.z, zero), flat, offset.z));
      nearest = hn::Min(nearest, squares);
    }
    factor = hn::IfThenElseZero(hn::Lt(squares, every_double(geometry.range * geometry.range)), factor);
    // The product is exact, and adding zero turns -0 into 0.
    hn::Store(hn::MulAdd(offset.x, factor, zero), Doubles(), &pairs.dx[at]);
    hn::Store(hn::MulAdd(offset.y, factor, zero), Doubles(), &pairs.dy[at]);
    hn::Store(hn::MulAdd(offset.z, factor, zero), Doubles(), &pairs.dz[at]);
    hn::Store(truncated(factor), HalfInts(), &pairs.kept[at]);
  }
  for (size_t at = 0; at < count; at += lanes) {
    const auto selves = hn::LoadU(Words(), self + at);
    const auto others = hn::LoadU(Words(), other + at);
    const auto swap = hn::And(hn::Xor(selves, others),
                              hn::BitCast(Words(), hn::BroadcastSignBit(hn::Load(Ints(), &pairs.kept[at]))));
    hn::Store(oriented ? hn::Xor(selves, swap) : selves, Words(), &pairs.self[at]);
    hn::Store(oriented ? hn::Xor(others, swap) : others, Words(), &pairs.other[at]);
  }
  return !hn::AllFalse(Doubles(), hn::Eq(nearest, zero));
}

/// Adds the first `count` terms, which fill whole vectors.
template <bool both>
void accumulate_vectors(const PairColumns& pairs, size_t count, detail::ExactSum* self_sums,
                        detail::ExactSum* other_sums) {
  const Ints ints;
  HWY_ALIGN std::array<int32_t, 4 * PairColumns::capacity> terms;
  for (size_t at = 0; at < count; at += lanes) {
    const auto dropped = hn::Eq(hn::Load(ints, &pairs.kept[at]), hn::Zero(ints));
    const auto x = hn::Load(ints, &pairs.x[at]);
    const auto counts = hn::IfThenElse(hn::Eq(x, hn::Set(ints, detail::bad_term)), hn::Set(ints, bad_count),
                                       hn::Set(ints, 1));
    hn::StoreInterleaved4(hn::IfThenZeroElse(dropped, x),
                          hn::IfThenZeroElse(dropped, hn::Load(ints, &pairs.y[at])),
                          hn::IfThenZeroElse(dropped, hn::Load(ints, &pairs.z[at])),
                          hn::IfThenZeroElse(dropped, counts), ints, &terms[4 * at]);
  }
  const hn::FixedTag<int64_t, 4> longs;
  const auto add = [&](detail::ExactSum& sum, auto term)
                       HWY_ATTR { hn::Store(hn::Add(term, hn::Load(longs, &sum.x)), longs, &sum.x); };
  const __m256i signs = _mm256_setr_epi64x(-1, -1, -1, 1);
  for (size_t at = 0; at < count; at += 8) {
    HWY_UNROLL(8)
    for (size_t i = 0; i < 8; ++i) {
      const auto term = hn::PromoteTo(longs, hn::Load(hn::FixedTag<int32_t, 4>(), &terms[4 * (at + i)]));
      add(self_sums[pairs.self[at + i]], term);
      if (both) add(other_sums[pairs.other[at + i]], decltype(term){_mm256_mul_epi32(term.raw, signs)});
    }
  }
}

#endif

inline bool measure(const PairGeometry& geometry, const uint32_t* self, const uint32_t* other,
                    PairColumns& pairs) {
  size_t i = 0;
  bool coincident = false;
#if HALO_VECTORS
  i = pairs.count - pairs.count % lanes;
  coincident =
      (geometry.oriented ? measure_vectors<true> : measure_vectors<false>)(geometry, self, other, i, pairs);
#endif
  for (; i < pairs.count; ++i) {
    Vec3 offset = nearest_image(geometry.others[other[i]].vector() - geometry.selves[self[i]].vector(),
                                geometry.period);
    const bool kept = dot(offset, offset) < geometry.range * geometry.range;
    const double deciding = offset.z != 0 ? offset.z : offset.y != 0 ? offset.y : offset.x;
    const bool turn = geometry.oriented && deciding < 0;
    coincident |= geometry.oriented && deciding == 0;
    offset = !kept ? Vec3{} : turn ? Vec3{} - offset : offset;
    pairs.self[i] = turn ? other[i] : self[i];
    pairs.other[i] = turn ? self[i] : other[i];
    pairs.dx[i] = offset.x;
    pairs.dy[i] = offset.y;
    pairs.dz[i] = offset.z;
    pairs.kept[i] = kept ? 1 : 0;
  }
  return coincident;
}

inline void accumulate(const PairColumns& pairs, detail::ExactSum* self_sums, detail::ExactSum* other_sums) {
  size_t i = 0;
#if HALO_VECTORS
  i = pairs.count - pairs.count % lanes;
  (other_sums != nullptr ? accumulate_vectors<true> : accumulate_vectors<false>)(pairs, i, self_sums,
                                                                                 other_sums);
#endif
  for (; i < pairs.count; ++i) {
    if (pairs.kept[i] == 0) continue;
    const auto add = [&](detail::ExactSum& sum, int64_t sign) {
      sum.x += sign * pairs.x[i];
      sum.y += sign * pairs.y[i];
      sum.z += sign * pairs.z[i];
      sum.terms += pairs.x[i] == detail::bad_term ? bad_count : 1;
    };
    add(self_sums[pairs.self[i]], 1);
    if (other_sums != nullptr) add(other_sums[pairs.other[i]], -1);
  }
}

}  // namespace halo::HWY_NAMESPACE
