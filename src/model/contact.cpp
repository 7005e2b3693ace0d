#include "model/contact.hpp"

#include <algorithm>
#include <set>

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
    const float touching = std::max(selves[i], 0.0F) + std::max(others[i], 0.0F);  // NaN stays NaN
    if (!std::isfinite(touching)) [[unlikely]] {
      batch.x[i] = detail::bad_term;
      batch.y[i] = batch.z[i] = 0;
      continue;
    }
    // A mask, since a branch could not be predicted.
    const int32_t touches = -int32_t{length(detail::offset_in_batch<Real>(batch, i)) < touching};
    batch.x[i] = (batch.x[i] & touches) | (detail::no_term & ~touches);
    batch.y[i] &= touches;
    batch.z[i] &= touches;
  }
}

detail::Extents wider_of(const detail::Extents& a, const detail::Extents& b) {
  if (!a) return b;
  return {[a, b](const std::byte* visible, const uint32_t* slots, size_t count, float* extents) {
    thread_local std::vector<float> others;
    others.resize(count);
    a.of_slots(visible, slots, count, extents);
    b.of_slots(visible, slots, count, others.data());
    for (size_t i = 0; i < count; ++i)
      extents[i] = std::isnan(others[i]) ? others[i] : std::max(extents[i], others[i]);
  }};
}

}  // namespace

void add_contact_tests(World& world) {
  const std::vector last = std::exchange(world.extents, std::vector<detail::Extents>(world.kinds.size()));
  std::set<uint32_t> used;
  const auto use = [&](const detail::Extents& own, uint32_t kind) {
    const detail::Extents& extents = own ? own : last[kind];
    if (used.insert(extents.serial).second) world.extents[kind] = wider_of(world.extents[kind], extents);
    return extents;
  };
  for (detail::PairSumSpec& sum : world.pair_sums) {
    for (detail::PairTerm& term : sum.terms) {
      if (!term.in_contact) continue;
      term.evaluate = [evaluate = std::move(term.evaluate), selves = use(term.self_extents, term.self_kind),
                       others = use(term.other_extents, term.other_kind),
                       mark = term.takes_floats ? mark_pairs_apart<float> : mark_pairs_apart<double>](
                          const PairBatch& batch, detail::Simd simd) {
        evaluate(batch, simd);
        mark(selves, others, batch);
      };
    }
  }
}

}  // namespace halo
