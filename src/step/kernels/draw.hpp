// StepKernels::draw. See search/kernels/vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// Philox with one agent in each 64-bit lane. The upper halves of the lanes hold rubbish until the end.
struct PhiloxLanes {
  using Longs = hn::ScalableTag<uint64_t>;
  hn::Vec<Longs> a, b, c, d;

  HWY_INLINE void load(const Id* ids) {
    hn::LoadInterleaved2(Longs(), &ids->high, a, c);
    b = hn::ShiftRight<32>(a);
    d = hn::ShiftRight<32>(c);
  }

  HWY_INLINE void mix(uint32_t low_key, uint32_t high_key) {
    const auto first = hn::MulEven(hn::BitCast(Words(), a), every_word(PHILOX_M4x32_0));
    const auto second = hn::MulEven(hn::BitCast(Words(), c), every_word(PHILOX_M4x32_1));
    a = hn::Xor3(hn::ShiftRight<32>(second), b, hn::BitCast(Longs(), every_word(low_key)));
    c = hn::Xor3(hn::ShiftRight<32>(first), d, hn::BitCast(Longs(), every_word(high_key)));
    b = second;
    d = first;
  }

  HWY_INLINE void store(detail::RandomWords* out) const {
    const auto joined = [](auto low, auto high) HWY_ATTR {
      return hn::BitCast(
          Longs(), hn::OddEven(hn::BitCast(Words(), hn::ShiftLeft<32>(high)), hn::BitCast(Words(), low)));
    };
    hn::StoreInterleaved2(joined(a, b), joined(c, d), Longs(), reinterpret_cast<uint64_t*>(out));
  }
};

/// Each round waits for the last, so several vectors take turns. `count` fills them at least once.
template <size_t vectors>
void draw_vectors(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) {
  constexpr size_t at_once = vectors * double_lanes;
  for (size_t next = 0; next < count; next += at_once) {
    const size_t first = std::min(next, count - at_once);
    std::array<PhiloxLanes, vectors> turns;
    HWY_UNROLL(4)
    for (size_t i = 0; i < vectors; ++i) turns[i].load(ids + first + i * double_lanes);
    HWY_UNROLL(10)
    for (uint32_t round = 0; round < 10; ++round) {
      HWY_UNROLL(4)
      for (PhiloxLanes& turn : turns)
        turn.mix(key + round * PHILOX_W32_0, (key >> 32) + round * PHILOX_W32_1);
    }
    HWY_UNROLL(4)
    for (size_t i = 0; i < vectors; ++i) turns[i].store(out + first + i * double_lanes);
  }
}

#endif

inline void draw(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) {
#if HALO_VECTORS
  if (count >= 4 * double_lanes) return draw_vectors<4>(ids, count, key, out);
  // With AVX-512, the 16 agents of a rule on lanes fill only two vectors.
  if (count >= 2 * double_lanes) return draw_vectors<2>(ids, count, key, out);
#endif
  for (size_t i = 0; i < count; ++i) out[i] = detail::philox(ids[i], key);
}

}  // namespace halo::HWY_NAMESPACE
