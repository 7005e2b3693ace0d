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
  for (Array<ListedTerm>& terms : std::span(terms_).first(sums_.pages())) terms.clear();
  is_dense_ = false;
  if (dense) make_dense();
}

void SumTable::list(const PairColumns& pairs, const uint32_t* slots, int32_t sign) {
  kernels_.list_terms(pairs, slots, sign, sums_.view().shifts, terms_.data());
}

void SumTable::unmake_page() {
  if (made_page_ == none) return;
  for (const ListedTerm& term : terms_[std::exchange(made_page_, none)])
    std::memset(static_cast<void*>(&made_[term.slot()]), 0, sizeof(detail::ExactSum));
}

void SumTable::make_dense() {
  sums_.make_items();
  for (uint32_t page = 0; page < sums_.pages(); ++page)
    kernels_.add_listed(terms_[page], sums().items + size_t{page} * page_slots);
  is_dense_ = true;
}

const detail::ExactSum* SumTable::of_page(uint32_t first_slot) {
  if (is_dense_) return &sums()[first_slot];
  if (const uint32_t page = sums_.page_of(first_slot); page != made_page_) {
    unmake_page();
    kernels_.add_listed(terms_[made_page_ = page], made_.data());
    if (page + 1 < sums_.pages())
      detail::prefetch(terms_[page + 1].data(), 0, terms_[page + 1].size() * sizeof(ListedTerm));
  }
  return made_.data();
}

}  // namespace halo
