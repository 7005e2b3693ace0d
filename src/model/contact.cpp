#include "model/contact.hpp"

namespace halo {
namespace {

using detail::PairBatch;

template <class Real>
void mark_pairs_apart(const detail::Extents& of_selves, const detail::Extents& of_others,
                      const PairBatch& batch) {
  std::array<float, PairBatch::capacity> selves, others;
  of_selves.of_slots(batch.selves.visible, batch.self, batch.count, selves.data());
  of_others.of_slots(batch.others.visible, batch.other, batch.count, others.data());
  for (size_t i = 0; i < batch.count; ++i) {
    const float touching = selves[i] + others[i];
    const bool is_finite = std::isfinite(touching);
    if (is_finite && length(detail::offset_in_batch<Real>(batch, i)) < touching) continue;
    batch.x[i] = is_finite ? detail::no_term : detail::bad_term;
    batch.y[i] = batch.z[i] = 0;
  }
}

}  // namespace

void add_contact_tests(World& world) {
  for (detail::PairSumSpec& sum : world.pair_sums) {
    for (detail::PairTerm& term : sum.terms) {
      if (!term.in_contact) continue;
      term.evaluate = [evaluate = std::move(term.evaluate), selves = world.extents[term.self_kind],
                       others = world.extents[term.other_kind],
                       mark = term.takes_floats ? mark_pairs_apart<float> : mark_pairs_apart<double>](
                          const PairBatch& batch, detail::Simd simd) {
        evaluate(batch, simd);
        mark(selves, others, batch);
      };
    }
  }
}

}  // namespace halo
