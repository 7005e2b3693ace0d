// The stage after a model's term, which adds it to the sums. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// For each pair, four numbers side by side: its term times `sign`, and its count with the bits of
/// `extra(at)`.
class TermRows {
 public:
  HWY_INLINE TermRows(const PairColumns& pairs, int32_t sign, const auto& extra) {
    const Ints ints;
    const auto with_sign = [&](hn::Vec<Ints> v)
                               HWY_ATTR { return hn::BitCast(Words(), sign < 0 ? hn::Neg(v) : v); };
    for (size_t at = 0, count = pairs.count; at < count; at += lanes) {
      const auto x = hn::Load(ints, &pairs.x[at]);
      const auto is_number = hn::Gt(x, hn::Set(ints, detail::no_term));
      const auto counts = hn::IfThenElse(
          is_number, hn::Set(ints, 1),
          hn::IfThenElseZero(hn::Eq(x, hn::Set(ints, detail::bad_term)), hn::Set(ints, bad_count)));
      const Quads rows = transposed(
          with_sign(hn::IfThenElseZero(is_number, x)), with_sign(hn::Load(ints, &pairs.y[at])),
          with_sign(hn::Load(ints, &pairs.z[at])), hn::Or(hn::BitCast(Words(), counts), extra(at)));
      uint32_t* const out = &numbers_[4 * at];
      store_words(rows.x, out), store_words(rows.y, out + lanes);
      store_words(rows.z, out + 2 * lanes), store_words(rows.marks, out + 3 * lanes);
    }
  }

  /// Calls visit(pair, its four numbers) for the first `count` pairs, in order.
  HWY_INLINE void for_each(size_t count, const auto& visit) const {
    // The jth vector of rows has every fourth pair, from the jth on.
    const auto one = [&](size_t first, size_t lane) HWY_ATTR __attribute__((always_inline)) {
      const uint32_t* const row = &numbers_[4 * first + lane % 4 * lanes + lane / 4 * 4];
      visit(first + lane, hn::Load(hn::FixedTag<int32_t, 4>(), reinterpret_cast<const int32_t*>(row)));
    };
    const size_t whole = count / lanes * lanes;
    for (size_t first = 0; first != whole; first += lanes) {
      HWY_UNROLL(16)
      for (size_t lane = 0; lane < lanes; ++lane) one(first, lane);
    }
    HWY_UNROLL(1)
    for (size_t lane = 0; lane != count - whole; ++lane) one(whole, lane);
  }

 private:
  HWY_ALIGN std::array<uint32_t, 4 * PairColumns::capacity> numbers_;
};

inline void list_terms(const PairColumns& pairs, const uint32_t* slots, int32_t sign, const uint32_t* shifts,
                       Array<ListedTerm>* lists) {
  const TermRows terms(pairs, sign, [&](size_t at) HWY_ATTR {
    return hn::ShiftLeft<ListedTerm::slot_shift>(hn::And(load_words(slots + at), every_word(page_slots - 1)));
  });
  terms.for_each(pairs.count, [=](size_t i, auto numbers) HWY_ATTR {
    const uint32_t page = (slots[i] + shifts[slots[i] / page_slots]) / page_slots;
    ListedTerm* const listed = lists[page].extend(1);
    hn::Store(numbers, hn::FixedTag<int32_t, 4>(), &listed->x);
    detail::prefetch(listed, 128);
  });
}

inline void add_listed(std::span<const ListedTerm> terms, detail::ExactSum* page_sums) {
  const hn::FixedTag<int32_t, 4> ints;
  const hn::FixedTag<int64_t, 4> longs;
  const hn::Vec<decltype(ints)> but_the_slot{_mm_setr_epi32(-1, -1, -1, bad_count)};
  for (const ListedTerm& term : terms) {
    int64_t* const sum = &page_sums[term.slot()].x;
    const auto added = hn::PromoteTo(longs, hn::And(hn::Load(ints, &term.x), but_the_slot));
    hn::Store(hn::Add(added, hn::Load(longs, sum)), longs, sum);
  }
}

/// Adds to sums by slot, in six instructions. The values that it hides keep g++ from taking two more: a copy
/// of the slot for a shift by a constant, and the whole address, which it would share between load and store.
class SumAdder {
 public:
  HWY_INLINE explicit SumAdder(SlotView<detail::ExactSum> sums)
      : shifts_(sums.shifts), read_(sums.items), written_(opaque(sums.items)) {}

  HWY_INLINE void add(uint32_t slot, uint32_t page_bits, hn::Vec<hn::FixedTag<int64_t, 4>> term) const {
    const hn::FixedTag<int64_t, 4> longs;
    const uint32_t item = slot + shifts_[slot >> page_bits];
    hn::Store(hn::Add(term, hn::Load(longs, &read_[item].x)), longs, &written_[item].x);
  }

 private:
  const uint32_t* shifts_;
  detail::ExactSum *read_, *written_;
};

template <bool both>
void accumulate_pairs(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                      SlotView<detail::ExactSum> other_sums) {
  const TermRows terms(pairs, 1, [](size_t) HWY_ATTR { return every_word(0); });
  const SumAdder selves(self_sums), others(other_sums);
  const uint32_t page_bits = opaque(std::countr_zero(page_slots));
  const __m256i signs = _mm256_setr_epi64x(-1, -1, -1, 1);
  terms.for_each(pairs.count, [&](size_t at, auto numbers) HWY_ATTR {
    const auto term = hn::PromoteTo(hn::FixedTag<int64_t, 4>(), numbers);
    selves.add(pairs.self[at], page_bits, term);
    if (both) others.add(pairs.other[at], page_bits, {_mm256_mul_epi32(term.raw, signs)});
  });
}

#else

template <bool both>
void accumulate_pairs(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                      SlotView<detail::ExactSum> other_sums) {
  for (size_t i = 0; i < pairs.count; ++i) {
    ListedTerm::of(pairs, i, 0, 1).add_to(self_sums[pairs.self[i]]);
    if (both) ListedTerm::of(pairs, i, 0, -1).add_to(other_sums[pairs.other[i]]);
  }
}

inline void list_terms(const PairColumns& pairs, const uint32_t* slots, int32_t sign, const uint32_t* shifts,
                       Array<ListedTerm>* lists) {
  for (size_t i = 0; i < pairs.count; ++i)
    lists[(slots[i] + shifts[slots[i] / page_slots]) / page_slots].push_back(
        ListedTerm::of(pairs, i, slots[i], sign));
}

inline void add_listed(std::span<const ListedTerm> terms, detail::ExactSum* page_sums) {
  for (const ListedTerm& term : terms) term.add_to(page_sums[term.slot()]);
}

#endif

inline void accumulate(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                       SlotView<detail::ExactSum> other_sums) {
  (other_sums.items != nullptr ? accumulate_pairs<true> : accumulate_pairs<false>)(pairs, self_sums,
                                                                                   other_sums);
}

}  // namespace halo::HWY_NAMESPACE
