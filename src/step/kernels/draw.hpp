// StepKernels::draw. See search/kernels/vectors.hpp.
#if HALO_VECTORS
#include "agents/philox_vectors.hpp"
#endif

namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

HWY_INLINE PhiloxLanes load_ids(const Id* ids) {
  hn::Vec<PhiloxLanes::Longs> high, low;
  hn::LoadInterleaved2(PhiloxLanes::Longs(), &ids->high, high, low);
  return PhiloxLanes::of(high, low);
}

HWY_INLINE void store_drawn(const PhiloxLanes& drawn, detail::RandomWords* out) {
  constexpr PhiloxLanes::Longs longs;
  hn::StoreInterleaved2(hn::BitCast(longs, PhiloxLanes::joined(drawn.a, drawn.b)),
                        hn::BitCast(longs, PhiloxLanes::joined(drawn.c, drawn.d)), longs,
                        reinterpret_cast<uint64_t*>(out));
}

/// `count` is at least `lanes`.
inline void draw_vectors(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) {
  for (size_t next = 0; next < count; next += lanes) {
    const size_t first = std::min(next, count - lanes);
    PhiloxLanes low = load_ids(ids + first), high = load_ids(ids + first + double_lanes);
    mix_in_turns(low, high, key);
    store_drawn(low, out + first);
    store_drawn(high, out + first + double_lanes);
  }
}

#endif

inline void draw(const Id* ids, size_t count, uint64_t key, detail::RandomWords* out) {
#if HALO_VECTORS
  if (count >= lanes) return draw_vectors(ids, count, key, out);
#endif
  for (size_t i = 0; i < count; ++i) out[i] = detail::philox(ids[i], key);
}

}  // namespace halo::HWY_NAMESPACE
