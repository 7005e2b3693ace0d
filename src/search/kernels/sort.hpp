// SearchKernels::sort_lists, by Batcher's bitonic network. See vectors.hpp.
//
// This is the form of the network in which every comparison puts the lesser item first. So a list can be
// padded with the greatest number, and comparisons with vectors that are all padding left out.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// Orders each lane i with the lane i ^ `partner`.
template <uint32_t partner, class Vector>
HWY_INLINE Vector order_lanes(Vector items) {
  const hn::DFromV<Vector> tag;
  const auto lane = hn::Iota(tag, 0);
  const auto others =
      hn::TableLookupLanes(items, hn::IndicesFromVec(tag, hn::Xor(lane, hn::Set(tag, partner))));
  return hn::IfThenElse(hn::TestBit(lane, hn::Set(tag, std::bit_floor(partner))), hn::Max(items, others),
                        hn::Min(items, others));
}

/// Sorts each group of `size` lanes, which must rise and then fall, or be a rotation of that.
template <uint32_t size, class Vector>
HWY_INLINE Vector merge_lanes(Vector items) {
  if constexpr (size == 1) {
    return items;
  } else {
    return merge_lanes<size / 2>(order_lanes<size / 2>(items));
  }
}

template <uint32_t size, class Vector>
HWY_INLINE Vector sort_lanes(Vector items) {
  if constexpr (size == 1) {
    return items;
  } else {
    return merge_lanes<size / 2>(order_lanes<size - 1>(sort_lanes<size / 2>(items)));
  }
}

/// The first `count` items from `from`, padded and sorted.
template <uint32_t size>
HWY_INLINE auto load_sorted(const uint32_t* from, size_t count) {
  const hn::FixedTag<uint32_t, size> tag;
  return sort_lanes<size>(hn::IfThenElse(hn::FirstN(tag, count), hn::LoadU(tag, from), hn::Set(tag, ~0U)));
}

/// `vectors` is a number, or a constant for which all loops are unrolled.
HWY_INLINE void sort_list(const uint32_t* from, size_t count, auto vectors, uint32_t* out) {
  const auto at = [out](size_t vector) HWY_ATTR { return load_words(out + vector * lanes); };
  const auto order = [out](size_t low, hn::Vec<Words> a, size_t high, hn::Vec<Words> b) HWY_ATTR {
    store_words(hn::Min(a, b), out + low * lanes);
    store_words(hn::Max(a, b), out + high * lanes);
  };
  HWY_UNROLL(8)
  for (size_t i = 0; i < vectors; ++i) {
    store_words(load_sorted<lanes>(from + i * lanes, i + 1 < vectors ? lanes : count - i * lanes),
                out + i * lanes);
  }
  HWY_UNROLL(3)
  for (size_t sorted = 1; sorted < vectors; sorted *= 2) {
    HWY_UNROLL(8)
    for (size_t high = 0; high < vectors; ++high) {
      const size_t low = high ^ (2 * sorted - 1);
      if (low < high) order(low, at(low), high, hn::Reverse(Words(), at(high)));
    }
    HWY_UNROLL(2)
    for (size_t gap = sorted / 2; gap > 0; gap /= 2) {
      HWY_UNROLL(8)
      for (size_t high = 0; high < vectors; ++high) {
        if ((high & gap) != 0) order(high - gap, at(high - gap), high, at(high));
      }
    }
    HWY_UNROLL(8)
    for (size_t i = 0; i < vectors; ++i) store_words(merge_lanes<lanes>(at(i)), out + i * lanes);
  }
}

template <size_t vectors>
HWY_NOINLINE void sort_short_list(const uint32_t* from, size_t count, uint32_t* out) {
  sort_list(from, count, std::integral_constant<size_t, vectors>(), out);
}

inline void sort_lists(const Lists& all, uint32_t* out) {
  static constexpr std::array longer{sort_short_list<2>, sort_short_list<3>, sort_short_list<4>,
                                     sort_short_list<5>, sort_short_list<6>, sort_short_list<7>,
                                     sort_short_list<8>};
  const Lists lists = all;  // a copy that the stores below cannot alias
  // Half a vector sorts faster, but pays only if the branch mostly goes one way.
  const size_t most_in_eight = lists.starts[lists.count] - lists.starts[0] < 7 * lists.count ? 8 : 0;
  for (size_t list = 0; list < lists.count; ++list) {
    const size_t start = lists.starts[list], count = lists.starts[list + 1] - start;
    const size_t vectors = (count + lanes - 1) / lanes;
    if (count <= most_in_eight) {
      hn::StoreU(load_sorted<8>(lists.entries + start, count), hn::FixedTag<uint32_t, 8>(), out + start);
    } else if (vectors == 1) {
      store_words(load_sorted<lanes>(lists.entries + start, count), out + start);
    } else if (vectors - 2 < longer.size()) {
      longer[vectors - 2](lists.entries + start, count, out + start);
    } else {
      sort_list(lists.entries + start, count, vectors, out + start);
    }
  }
}

#else

/// A short list is sorted without a branch, by counting for each entry those before it.
inline void sort_lists(const Lists& lists, uint32_t* out) {
  constexpr size_t longest_counted = 128;
  for (size_t list = 0; list < lists.count; ++list) {
    const std::span<const uint32_t> entries(lists.entries + lists.starts[list],
                                            lists.entries + lists.starts[list + 1]);
    uint32_t* const sorted = out + lists.starts[list];
    if (entries.size() > longest_counted) {
      std::sort(sorted, std::copy(entries.begin(), entries.end(), sorted));
      continue;
    }
    for (const uint32_t entry : entries) {
      uint32_t place = 0;
      for (const uint32_t other : entries) place += other < entry ? 1 : 0;
      sorted[place] = entry;
    }
  }
}

#endif

}  // namespace halo::HWY_NAMESPACE
