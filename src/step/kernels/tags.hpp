// Kernels::make_tags and Kernels::find_tag. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

inline void make_tags(std::span<const Id> ids, uint16_t* __restrict tags) {
  for (size_t i = 0; i < ids.size(); ++i) tags[i] = tag_of(ids[i]);
}

inline size_t find_tag(const uint16_t* tags, size_t first, size_t end, uint16_t tag) {
#if HALO_VECTORS
  const hn::ScalableTag<uint16_t> shorts;
  constexpr size_t each = hn::MaxLanes(shorts);
  static_assert(2 * each <= Kernels::tag_overrun);
  const auto wanted = hn::Set(shorts, tag);
  for (; first < end; first += 2 * each) {
    const auto low = hn::Eq(hn::LoadU(shorts, tags + first), wanted);
    const auto high = hn::Eq(hn::LoadU(shorts, tags + first + each), wanted);
    if (hn::AllFalse(shorts, hn::Or(low, high))) continue;
    const intptr_t in_low = hn::FindFirstTrue(shorts, low), in_high = hn::FindFirstTrue(shorts, high);
    return std::min(end, first + (in_low >= 0 ? in_low : each + in_high));
  }
  return end;
#else
  return std::find(tags + first, tags + end, tag) - tags;
#endif
}

}  // namespace halo::HWY_NAMESPACE
