// One pair sum of a block's agents of one kind.
//
// If most agents get terms, each has its sum in a table. If few do, the terms are listed by page, and a
// page's sums are made only when its rules read them. They then never leave the first-level cache.
#pragma once

#include "search/scene.hpp"
#include "search/slot_map.hpp"

namespace halo {

class SumTable {
 public:
  explicit SumTable(const SearchKernels& kernels) : kernels_(kernels) {}

  /// Makes all sums zero. Terms may then be added for any slot below `end_slot`.
  void reset(const Scene& scene, uint32_t kind, uint32_t end_slot, bool dense);

  const SlotMap<detail::ExactSum>& pages() const { return sums_; }
  /// Only if it is dense.
  SlotView<detail::ExactSum> sums() { return sums_.view(); }
  /// Only if it is not. Adds each pair's term, times `sign`, for its slot.
  void list(const PairColumns& pairs, const uint32_t* slots, int32_t sign);
  void make_dense();

  /// For each slot of one of the block's pages. Valid until the call for another page.
  const detail::ExactSum* of_page(uint32_t first_slot);

 private:
  static constexpr uint32_t none = ~uint32_t{0};

  void unmake_page();

  const SearchKernels& kernels_;
  bool is_dense_ = false;
  SlotMap<detail::ExactSum> sums_;        ///< numbers the pages, also if it has no items
  std::vector<Array<ListedTerm>> terms_;  ///< for each page
  uint32_t made_page_ = none;
  std::array<detail::ExactSum, page_slots> made_{};  ///< zeros, but for the terms of made_page_
};

}  // namespace halo
