// Vectors of 32-bit words, as the coders of saves and of ghosts use them. Like all kernels, this is included
// once for each instruction set.
//
// What works lane by lane is written once for all of them. What moves words between lanes has a plain form
// too.
#undef HALO_VECTORS
#define HALO_VECTORS (HWY_TARGET == HWY_AVX3 || HWY_TARGET == HWY_AVX2)

namespace halo::compression::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
inline constexpr hn::CappedTag<uint32_t, most_lanes> words;
inline constexpr hn::RebindToSigned<decltype(words)> ints;
inline constexpr hn::RebindToFloat<decltype(words)> floats;
inline constexpr size_t lanes = hn::MaxLanes(words);
using Words = hn::Vec<decltype(words)>;

HWY_INLINE Words every(uint32_t value) { return hn::Set(words, value); }
HWY_INLINE Words load_words(const uint32_t* from) { return hn::LoadU(words, from); }
HWY_INLINE void store_words(Words values, uint32_t* to) { hn::StoreU(values, words, to); }
HWY_INLINE uint32_t sum_of(Words values) { return hn::GetLane(hn::SumOfLanes(words, values)); }
HWY_INLINE uint32_t largest_of(Words values) { return hn::GetLane(hn::MaxOfLanes(words, values)); }
HWY_INLINE Words negated(Words values) { return hn::Sub(every(0), values); }

/// std::bit_width, from a float's exponent. With the second highest bit cleared, rounding cannot raise that.
HWY_INLINE Words widths_of(Words values) {
  const auto real = hn::ConvertTo(floats, hn::BitCast(ints, hn::AndNot(hn::ShiftRight<1>(values), values)));
  const Words sign_and_exponent = hn::ShiftRight<23>(hn::BitCast(words, real));
  return hn::Sub(hn::Min(hn::Max(sign_and_exponent, every(126)), every(126 + 32)), every(126));
}

/// 0, -1, 1, -2 become 0, 1, 2, 3.
HWY_INLINE Words folded(Words values) {
  return hn::Xor(hn::Add(values, values), hn::BitCast(words, hn::ShiftRight<31>(hn::BitCast(ints, values))));
}
HWY_INLINE Words unfolded(Words values) {
  return hn::Xor(hn::ShiftRight<1>(values), negated(hn::And(values, every(1))));
}

#if HALO_VECTORS

inline constexpr hn::ScalableTag<uint64_t> longs;
using Longs = hn::Vec<decltype(longs)>;

HWY_INLINE bool are_under_64(Longs lengths) {
  return hn::AllTrue(longs, hn::Eq(hn::ShiftRight<6>(lengths), hn::Zero(longs)));
}

/// Joins fields whose lengths are the two halves of `lengths`, and returns the sums of those.
template <size_t capacity>
HWY_INLINE Longs store_pair(Longs first, Longs second, Longs lengths, LongFields<capacity>& pairs,
                            size_t at) {
  const Longs first_length = hn::And(lengths, hn::Set(longs, UINT32_MAX));
  const Longs length = hn::Add(first_length, hn::ShiftRight<32>(lengths));
  hn::Store(hn::Or(first, hn::Shl(second, first_length)), longs, &pairs.bits[at]);
  hn::Store(length, longs, &pairs.lengths[at]);
  return length;
}

/// Adds a vector of empty fields to those that `count` have been joined into.
template <size_t capacity>
HWY_INLINE void end_pairs(LongFields<capacity>& pairs, size_t count) {
  hn::Store(hn::Zero(longs), longs, &pairs.bits[round_up(count, lanes) / 2]);
  hn::Store(hn::Zero(longs), longs, &pairs.lengths[round_up(count, lanes) / 2]);
}

/// Joins each two fields into one, and returns whether all of those fit.
template <size_t capacity>
HWY_INLINE bool join_pairs(LongFields<capacity>& in, size_t count, LongFields<capacity>& out) {
  Longs excess = hn::Zero(longs);
  for (size_t at = 0; at < count; at += lanes) {
    const auto evens_and_odds = [at](const uint64_t* from) HWY_ATTR {
      const Longs low = hn::Load(longs, from + at), high = hn::Load(longs, from + at + lanes / 2);
      struct Halves {
        Longs evens, odds;
      };
      return Halves{hn::ConcatEven(longs, high, low), hn::ConcatOdd(longs, high, low)};
    };
    const auto bits = evens_and_odds(in.bits.data()), lengths = evens_and_odds(in.lengths.data());
    const Longs length = hn::Add(lengths.evens, lengths.odds);
    hn::Store(hn::Or(bits.evens, hn::Shl(bits.odds, lengths.evens)), longs, &out.bits[at / 2]);
    hn::Store(length, longs, &out.lengths[at / 2]);
    excess = hn::Or(excess, length);
  }
  end_pairs(out, count);
  return are_under_64(excess);
}

/// Writes `count` fields, after which empty ones fill up a multiple of `lanes`. It spoils them.
///
/// Each field that the writer takes waits for the last. So neighbours are first joined, for as long as they
/// fit.
template <size_t capacity>
HWY_INLINE BitWriter put_long_fields(LongFields<capacity>& fields, size_t count, BitWriter out) {
  LongFields<capacity> other;
  LongFields<capacity>*from = &fields, *to = &other;
  for (; count > 8 && join_pairs(*from, count, *to); count = (count + 1) / 2) std::swap(from, to);
  for (size_t at = 0; at < count; ++at) out.put(from->bits[at], from->lengths[at]);
  return out;
}

#endif

/// Writes fields of up to 32 bits. After the last, empty ones must fill up a multiple of `most_lanes`.
template <size_t capacity>
HWY_INLINE BitWriter put_fields(const uint32_t* bits, const uint32_t* lengths, size_t count, BitWriter out) {
#if HALO_VECTORS
  LongFields<capacity / 2> pairs;
  const Longs low = hn::Set(longs, UINT32_MAX);
  for (size_t at = 0; at < count; at += lanes) {
    const Longs two = hn::BitCast(longs, load_words(bits + at));
    store_pair(hn::And(two, low), hn::ShiftRight<32>(two), hn::BitCast(longs, load_words(lengths + at)),
               pairs, at / 2);
  }
  end_pairs(pairs, count);
  return put_long_fields(pairs, (count + 1) / 2, out);
#else
  for (size_t at = 0; at < count; ++at) out.put(bits[at], lengths[at]);
  return out;
#endif
}

#if HALO_VECTORS

inline constexpr hn::FixedTag<uint32_t, 4> quad_words;

/// Four words of each of `lanes` rows: a vector for each word, or, by rows, each 128 bits for one row.
struct Quads {
  Words a, b, c, d;
};

/// Between the two forms.
HWY_INLINE Quads transposed(const Quads& in) {
  const Longs low_ab = hn::BitCast(longs, hn::InterleaveLower(words, in.a, in.b));
  const Longs high_ab = hn::BitCast(longs, hn::InterleaveUpper(words, in.a, in.b));
  const Longs low_cd = hn::BitCast(longs, hn::InterleaveLower(words, in.c, in.d));
  const Longs high_cd = hn::BitCast(longs, hn::InterleaveUpper(words, in.c, in.d));
  return {hn::BitCast(words, hn::InterleaveLower(longs, low_ab, low_cd)),
          hn::BitCast(words, hn::InterleaveUpper(longs, low_ab, low_cd)),
          hn::BitCast(words, hn::InterleaveLower(longs, high_ab, high_cd)),
          hn::BitCast(words, hn::InterleaveUpper(longs, high_ab, high_cd))};
}

/// The 16 bytes at place(row), place(row + 4) and so on. Plain loads are faster than a processor's gather.
template <class Tag>
HWY_INLINE hn::Vec<Tag> load_every_fourth(Tag tag, const auto& place, size_t row) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    return hn::LoadU(tag, reinterpret_cast<const uint32_t*>(place(row)));
  } else {
    constexpr hn::Half<Tag> half;
    return hn::Combine(tag, load_every_fourth(half, place, row + hn::MaxLanes(half)),
                       load_every_fourth(half, place, row));
  }
}

template <class Tag>
HWY_INLINE void store_every_fourth(Tag tag, hn::Vec<Tag> quads, const auto& place, size_t row) {
  if constexpr (hn::MaxLanes(Tag()) == 4) {
    hn::StoreU(quads, tag, reinterpret_cast<uint32_t*>(place(row)));
  } else {
    constexpr hn::Half<Tag> half;
    store_every_fourth(half, hn::LowerHalf(quads), place, row);
    store_every_fourth(half, hn::UpperHalf(half, quads), place, row + hn::MaxLanes(half));
  }
}

/// By rows, from `row` on.
HWY_INLINE Quads load_quads(const auto& place, size_t row) {
  return {load_every_fourth(words, place, row), load_every_fourth(words, place, row + 1),
          load_every_fourth(words, place, row + 2), load_every_fourth(words, place, row + 3)};
}

HWY_INLINE void store_quads(const Quads& quads, const auto& place, size_t row) {
  store_every_fourth(words, quads.a, place, row);
  store_every_fourth(words, quads.b, place, row + 1);
  store_every_fourth(words, quads.c, place, row + 2);
  store_every_fourth(words, quads.d, place, row + 3);
}

#endif

}  // namespace halo::compression::HWY_NAMESPACE
