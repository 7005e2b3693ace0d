// detail::philox on vectors, for the kernels of rules on lanes and of the stepper. It is included once for
// each target that has them.
namespace halo::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

/// The four words of one agent in each 64-bit lane. The upper halves of the lanes hold rubbish.
struct PhiloxLanes {
  using Longs = hn::ScalableTag<uint64_t>;
  using Halves = hn::ScalableTag<uint32_t>;
  hn::Vec<Longs> a, b, c, d;

  /// From the two halves of the ids.
  HWY_INLINE static PhiloxLanes of(hn::Vec<Longs> high, hn::Vec<Longs> low) {
    return {high, hn::ShiftRight<32>(high), low, hn::ShiftRight<32>(low)};
  }

  /// The words of both, in turn.
  HWY_INLINE static hn::Vec<Halves> joined(hn::Vec<Longs> even, hn::Vec<Longs> odd) {
    return hn::OddEven(hn::BitCast(Halves(), hn::ShiftLeft<32>(odd)), hn::BitCast(Halves(), even));
  }

  HWY_INLINE void mix(hn::Vec<Halves> low_key, hn::Vec<Halves> high_key) {
    const auto first = hn::MulEven(hn::BitCast(Halves(), a), hn::Set(Halves(), PHILOX_M4x32_0));
    const auto second = hn::MulEven(hn::BitCast(Halves(), c), hn::Set(Halves(), PHILOX_M4x32_1));
    a = hn::Xor3(hn::ShiftRight<32>(second), b, hn::BitCast(Longs(), low_key));
    c = hn::Xor3(hn::ShiftRight<32>(first), d, hn::BitCast(Longs(), high_key));
    b = second;
    d = first;
  }
};

/// Makes all ten rounds. Each waits for the last, so two vectors take turns. With more, AVX2 runs out of
/// registers.
HWY_INLINE void mix_in_turns(PhiloxLanes& one, PhiloxLanes& another, uint64_t key) {
  constexpr PhiloxLanes::Halves halves;
  auto low_key = hn::Set(halves, static_cast<uint32_t>(key)), high_key = hn::Set(halves, key >> 32);
  HWY_UNROLL(10)
  for (int round = 0; round < 10; ++round) {
    one.mix(low_key, high_key);
    another.mix(low_key, high_key);
    low_key = hn::Add(low_key, hn::Set(halves, PHILOX_W32_0));
    high_key = hn::Add(high_key, hn::Set(halves, PHILOX_W32_1));
  }
}

}  // namespace halo::HWY_NAMESPACE
