// Kernels::choose_from and Kernels::choose_by_bit. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

/// Both tests say of a word, or of a vector of words, whether it is chosen.
template <class Item>
HWY_INLINE size_t choose(std::span<const Item> items, uint32_t* places, auto chooses,
                         [[maybe_unused]] auto chooses_lanes) {
  size_t count = 0, at = 0;
#if HALO_VECTORS
  auto numbers = hn::Iota(Words(), 0);
  for (; at + lanes <= items.size(); at += lanes, numbers = hn::Add(numbers, every_word(lanes))) {
    const uint32_t chosen =
        chooses_lanes(hn::PromoteTo(Words(), hn::LoadU(hn::Rebind<Item, Words>(), items.data() + at)));
    store_words(compressed(numbers, chosen), places + count);
    count += std::popcount(chosen);
  }
#endif
  for (; at < items.size(); ++at) {
    places[count] = static_cast<uint32_t>(at);
    count += chooses(items[at]) ? 1 : 0;
  }
  return count;
}

#if HALO_VECTORS
#define HALO_FOR_LANES(test) [=](hn::Vec<Words> item) HWY_ATTR { return test; }
#else
#define HALO_FOR_LANES(test) nullptr
#endif

inline size_t choose_from(std::span<const uint16_t> items, uint16_t least, uint32_t* places) {
  return choose(
      items, places, [=](uint32_t item) { return item >= least; },
      HALO_FOR_LANES(less(every_word(least - 1), item)));
}

inline size_t choose_by_bit(std::span<const uint8_t> items, uint32_t bits, uint32_t* places) {
  return choose(
      items, places, [=](uint32_t item) { return (uint64_t{bits} >> item & 1) != 0; },
      HALO_FOR_LANES(equal(hn::And(hn::Shr(every_word(bits), hn::Min(item, every_word(31))), every_word(1)),
                           every_word(1))));
}

#undef HALO_FOR_LANES

}  // namespace halo::HWY_NAMESPACE
