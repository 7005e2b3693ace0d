// SearchKernels::accumulate: the stage after a model's term. See vectors.hpp.
namespace halo::HWY_NAMESPACE {

#if HALO_VECTORS

template <bool both>
void accumulate_pairs(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                      SlotView<detail::ExactSum> other_sums) {
  const Ints ints;
  const size_t count = pairs.count;
  HWY_ALIGN std::array<int32_t, 4 * PairColumns::capacity> terms;
  for (size_t at = 0; at < count; at += lanes) {
    const auto x = hn::Load(ints, &pairs.x[at]);
    const auto dropped = hn::Eq(x, hn::Set(ints, detail::no_term));
    const auto counts = hn::IfThenElse(hn::Eq(x, hn::Set(ints, detail::bad_term)), hn::Set(ints, bad_count),
                                       hn::Set(ints, 1));
    hn::StoreInterleaved4(hn::IfThenZeroElse(dropped, x), hn::Load(ints, &pairs.y[at]),
                          hn::Load(ints, &pairs.z[at]), hn::IfThenZeroElse(dropped, counts), ints,
                          &terms[4 * at]);
  }
  const hn::FixedTag<int64_t, 4> longs;
  const auto add = [&](detail::ExactSum& sum, auto term)
                       HWY_ATTR { hn::Store(hn::Add(term, hn::Load(longs, &sum.x)), longs, &sum.x); };
  const __m256i signs = _mm256_setr_epi64x(-1, -1, -1, 1);
  HWY_UNROLL(4)
  for (size_t at = 0; at < count; ++at) {
    const auto term = hn::PromoteTo(longs, hn::Load(hn::FixedTag<int32_t, 4>(), &terms[4 * at]));
    add(self_sums[pairs.self[at]], term);
    if (both) add(other_sums[pairs.other[at]], decltype(term){_mm256_mul_epi32(term.raw, signs)});
  }
}

#else

template <bool both>
void accumulate_pairs(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                      SlotView<detail::ExactSum> other_sums) {
  for (size_t i = 0; i < pairs.count; ++i) {
    const Vector<int32_t> term{pairs.x[i], pairs.y[i], pairs.z[i]};
    add_term_to(self_sums[pairs.self[i]], term, 1);
    if (both) add_term_to(other_sums[pairs.other[i]], term, -1);
  }
}

#endif

inline void accumulate(const PairColumns& pairs, SlotView<detail::ExactSum> self_sums,
                       SlotView<detail::ExactSum> other_sums) {
  (other_sums.items != nullptr ? accumulate_pairs<true> : accumulate_pairs<false>)(pairs, self_sums,
                                                                                   other_sums);
}

}  // namespace halo::HWY_NAMESPACE
