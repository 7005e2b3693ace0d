// The stage after a model's term, which adds it to the sums. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

/// For each pair, four numbers side by side: its term times `sign`, and its count with the bits of
/// `extra(at)`.
class TermRows {
 public:
  HWY_INLINE TermRows(const PairColumns& pairs, int32_t sign, const auto& extra) {
    const Ints ints;
    const auto with_sign = [&](hn::Vec<Ints> v) HWY_ATTR { return sign < 0 ? hn::Neg(v) : v; };
    for (size_t at = 0, count = pairs.count; at < count; at += lanes) {
      const auto x = hn::Load(ints, &pairs.x[at]);
      const auto is_number = hn::Gt(x, hn::Set(ints, detail::no_term));
      const auto counts = hn::IfThenElse(
          is_number, hn::Set(ints, 1),
          hn::IfThenElseZero(hn::Eq(x, hn::Set(ints, detail::bad_term)), hn::Set(ints, bad_count)));
      hn::StoreInterleaved4(with_sign(hn::IfThenElseZero(is_number, x)),
                            with_sign(hn::Load(ints, &pairs.y[at])), with_sign(hn::Load(ints, &pairs.z[at])),
                            hn::Or(counts, hn::BitCast(ints, extra(at))), ints, &numbers_[4 * at]);
    }
  }
  HWY_INLINE auto operator[](size_t pair) const {
    return hn::Load(hn::FixedTag<int32_t, 4>(), &numbers_[4 * pair]);
  }

 private:
  HWY_ALIGN std::array<int32_t, 4 * PairColumns::capacity> numbers_;
};

inline void list_terms(const PairColumns& pairs, const uint32_t* slots, int32_t sign, const uint32_t* shifts,
                       Array<ListedTerm>* lists) {
  const TermRows terms(pairs, sign, [&](size_t at) HWY_ATTR {
    return hn::ShiftLeft<ListedTerm::slot_shift>(hn::And(load_words(slots + at), every_word(page_slots - 1)));
  });
  for (size_t i = 0, count = pairs.count; i < count; ++i) {
    const uint32_t page = (slots[i] + shifts[slots[i] / page_slots]) / page_slots;
    ListedTerm* const listed = lists[page].extend(1);
    hn::Store(terms[i], hn::FixedTag<int32_t, 4>(), &listed->x);
    detail::prefetch(listed, 128);
  }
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

template <bool both>
void accumulate_pairs(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                      SlotView<detail::ExactSum> other_sums) {
  const size_t count = pairs.count;
  const TermRows terms(pairs, 1, [](size_t) HWY_ATTR { return every_word(0); });
  const hn::FixedTag<int64_t, 4> longs;
  const auto add = [&](detail::ExactSum& sum, auto term)
                       HWY_ATTR { hn::Store(hn::Add(term, hn::Load(longs, &sum.x)), longs, &sum.x); };
  const __m256i signs = _mm256_setr_epi64x(-1, -1, -1, 1);
  HWY_UNROLL(4)
  for (size_t at = 0; at < count; ++at) {
    const auto term = hn::PromoteTo(longs, terms[at]);
    add(self_sums[pairs.self[at]], term);
    if (both) add(other_sums[pairs.other[at]], decltype(term){_mm256_mul_epi32(term.raw, signs)});
  }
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
