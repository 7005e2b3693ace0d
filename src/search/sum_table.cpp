#include "search/sum_table.hpp"

namespace halo {

void SumTable::reset(const Scene& scene, uint32_t kind, uint32_t end_slot, bool dense) {
  sums_.reset(end_slot);
  for (const PageSlots& page : scene.own->shown(scene.state, kind).pages) sums_.cover(page.first);
  for (const Scene::KindSlot& arrived : scene.arrived) {
    if (arrived.kind == kind) sums_.cover(arrived.slot);
  }
  unmake_page();
  terms_.resize(std::max(terms_.size(), sums_.pages()));
  for (Array<Term>& terms : std::span(terms_).first(sums_.pages())) terms.clear();
  is_dense_ = false;
  if (dense) make_dense();
}

void SumTable::list(const PairColumns& pairs, const uint32_t* slots, int32_t sign) {
  for (size_t i = 0; i < pairs.count; ++i) {
    *terms_[sums_.page_of(slots[i])].extend(1) = {{pairs.x[i], pairs.y[i], pairs.z[i]},
                                                  static_cast<int16_t>(sign),
                                                  static_cast<uint16_t>(slots[i] % page_slots)};
  }
}

void SumTable::add_listed(uint32_t page, detail::ExactSum* sums) const {
  for (const Term& term : terms_[page]) add_term_to(sums[term.slot], term.quanta, term.sign);
}

void SumTable::unmake_page() {
  if (made_page_ == none) return;
  for (const Term& term : terms_[std::exchange(made_page_, none)]) made_[term.slot] = {};
}

void SumTable::make_dense() {
  sums_.make_items();
  for (uint32_t page = 0; page < sums_.pages(); ++page)
    add_listed(page, sums().items + size_t{page} * page_slots);
  is_dense_ = true;
}

const detail::ExactSum* SumTable::of_page(uint32_t first_slot) {
  if (is_dense_) return &sums()[first_slot];
  if (const uint32_t page = sums_.page_of(first_slot); page != made_page_) {
    unmake_page();
    add_listed(made_page_ = page, made_.data());
    if (page + 1 < sums_.pages())
      detail::prefetch(terms_[page + 1].data(), 0, terms_[page + 1].size() * sizeof(Term));
  }
  return made_.data();
}

}  // namespace halo
