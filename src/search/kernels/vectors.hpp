// What the kernels share. Like them, it is included once for each instruction set.
//
// Each kernel has a plain form, which serves other processors and the last few items of an array.
#undef HALO_VECTORS
#define HALO_VECTORS (HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2)

#if HALO_VECTORS
namespace halo::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using Words = hn::ScalableTag<uint32_t>;
using Ints = hn::ScalableTag<int32_t>;
using Chars = hn::ScalableTag<int8_t>;
using Doubles = hn::ScalableTag<double>;
using HalfInts = hn::Half<Ints>;  ///< one for each double
using PointTag = hn::FixedTag<double, 4>;
constexpr uint32_t lanes = hn::MaxLanes(Words());
constexpr uint32_t double_lanes = lanes / 2;
constexpr uint32_t all_lanes = (1U << lanes) - 1;  ///< a bit for each

HWY_INLINE hn::Vec<Words> every_word(uint32_t value) { return hn::Set(Words(), value); }
HWY_INLINE hn::Vec<Doubles> every_double(double value) { return hn::Set(Doubles(), value); }
HWY_INLINE hn::Vec<Words> load_words(const uint32_t* from) { return hn::LoadU(Words(), from); }
HWY_INLINE void store_words(hn::Vec<Words> words, uint32_t* to) { hn::StoreU(words, Words(), to); }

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

HWY_INLINE uint32_t bits_of(hn::Mask<Ints> mask) { return _mm256_movemask_ps(_mm256_castsi256_ps(mask.raw)); }
HWY_INLINE uint32_t bits_of(hn::Mask<Doubles> mask) { return _mm256_movemask_pd(mask.raw); }

/// The items whose bits are set, moved to the front.
HWY_INLINE hn::Vec<Words> compressed(hn::Vec<Words> items, size_t kept) {
  const __m128i from = _mm_loadl_epi64(reinterpret_cast<const __m128i*>(&lanes_set[kept]));
  return {_mm256_permutevar8x32_epi32(items.raw, _mm256_cvtepu8_epi32(from))};
}

HWY_INLINE hn::Vec<Words> if_negative(hn::Vec<Words> test, hn::Vec<Words> yes, hn::Vec<Words> no) {
  return {_mm256_castps_si256(_mm256_blendv_ps(_mm256_castsi256_ps(no.raw), _mm256_castsi256_ps(yes.raw),
                                               _mm256_castsi256_ps(test.raw)))};
}

#else

HWY_INLINE hn::Vec<Words> if_negative(hn::Vec<Words> test, hn::Vec<Words> yes, hn::Vec<Words> no) {
  return {_mm512_mask_blend_epi32(_mm512_movepi32_mask(test.raw), no.raw, yes.raw)};
}

HWY_INLINE uint32_t bits_of(hn::Mask<Ints> mask) { return mask.raw; }
HWY_INLINE uint32_t bits_of(hn::Mask<Doubles> mask) { return mask.raw; }

HWY_INLINE hn::Vec<Words> compressed(hn::Vec<Words> items, size_t kept) {
  return {_mm512_maskz_compress_epi32(kept, items.raw)};
}

#endif

/// A bit for each lane in which `a` is less than `b`, as signed numbers.
HWY_INLINE uint32_t less(hn::Vec<Words> a, hn::Vec<Words> b) {
  return bits_of(hn::Lt(hn::BitCast(Ints(), a), hn::BitCast(Ints(), b)));
}

HWY_INLINE uint32_t equal(hn::Vec<Words> a, hn::Vec<Words> b) {
  return bits_of(hn::Eq(hn::BitCast(Ints(), a), hn::BitCast(Ints(), b)));
}

/// A bit for each lane that is negative.
HWY_INLINE uint32_t signs_of(hn::Vec<Words> words) {
  return bits_of(hn::MaskFromVec(hn::BitCast(Ints(), words)));
}

/// A bit for each lane that `items` would fill.
HWY_INLINE uint32_t filled_by(size_t items) { return _bzhi_u32(~0U, HWY_MIN(items, lanes)); }

/// The lowest bytes of three words, side by side.
HWY_INLINE hn::Vec<Words> packed_bytes(hn::Vec<Words> x, hn::Vec<Words> y, hn::Vec<Words> z) {
  const auto first_two = hn::OrAnd(hn::And(x, every_word(255)), hn::ShiftLeft<8>(y), every_word(255 << 8));
  return hn::OrAnd(first_two, hn::ShiftLeft<16>(z), every_word(255 << 16));
}

/// Between words that are taken as four bytes, each modulo 256. A difference of 128 counts as -128 * 128.
HWY_INLINE hn::Vec<Words> squared_distances(hn::Vec<Words> a, hn::Vec<Words> b) {
  const auto v = hn::Abs(hn::Sub(hn::BitCast(Chars(), a), hn::BitCast(Chars(), b)));
#if HWY_TARGET == HWY_AVX3
  return {_mm512_madd_epi16(_mm512_maddubs_epi16(v.raw, v.raw), _mm512_set1_epi16(1))};
#else
  return {_mm256_madd_epi16(_mm256_maddubs_epi16(v.raw, v.raw), _mm256_set1_epi16(1))};
#endif
}

struct Coordinates {
  hn::Vec<Doubles> x, y, z;
};

/// Puts `point(i)` in lane i of three vectors.
HWY_INLINE Coordinates transposed(const auto& point) {
#if HWY_TARGET == HWY_AVX3
  const auto row = [&](size_t i) HWY_ATTR { return hn::Combine(Doubles(), point(i + 4), point(i)); };
  const auto lower = [](hn::Vec<Doubles> a, hn::Vec<Doubles> b) HWY_ATTR {
    return hn::Vec<Doubles>{
        _mm512_permutex2var_pd(a.raw, _mm512_setr_epi64(0, 1, 8, 9, 4, 5, 12, 13), b.raw)};
  };
  const auto upper = [](hn::Vec<Doubles> a, hn::Vec<Doubles> b) HWY_ATTR {
    return hn::Vec<Doubles>{
        _mm512_permutex2var_pd(a.raw, _mm512_setr_epi64(2, 3, 10, 11, 6, 7, 14, 15), b.raw)};
  };
#else
  const auto& row = point;
  const auto lower = [](auto a, auto b) HWY_ATTR { return hn::ConcatLowerLower(Doubles(), b, a); };
  const auto upper = [](auto a, auto b) HWY_ATTR { return hn::ConcatUpperUpper(Doubles(), b, a); };
#endif
  const auto a = row(0), b = row(1), c = row(2), d = row(3);
  const auto first_xz = hn::InterleaveLower(Doubles(), a, b);
  const auto last_xz = hn::InterleaveLower(Doubles(), c, d);
  return {lower(first_xz, last_xz),
          lower(hn::InterleaveUpper(Doubles(), a, b), hn::InterleaveUpper(Doubles(), c, d)),
          upper(first_xz, last_xz)};
}

/// Cuts off the fractions of numbers that are known to fit, which Highway's DemoteTo would check.
HWY_INLINE hn::Vec<HalfInts> truncated(hn::Vec<Doubles> v) {
#if HWY_TARGET == HWY_AVX3
  return {_mm512_maskz_cvttpd_epi32(0xff, v.raw)};
#else
  return {_mm256_cvttpd_epi32(v.raw)};
#endif
}

}  // namespace halo::HWY_NAMESPACE
#endif
