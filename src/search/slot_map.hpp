// Scratch items for the slots of a few pages, out of the many that a node has.
#pragma once

#include "base/array.hpp"
#include "search/kernels.hpp"

namespace halo {

/// All pages that are not covered share one page of items, so any slot may be written without a test.
template <class T>
class SlotMap {
 public:
  /// Covers no page, and serves the slots below `end_slot`.
  void reset(uint32_t end_slot) {
    for (const uint32_t page : covered_) shifts_[page] = -page * page_slots;
    covered_.clear();
    for (uint32_t page = shifts_.size(); page * page_slots < end_slot; ++page)
      shifts_.push_back(-page * page_slots);
  }
  void cover(uint32_t slot) {
    const uint32_t page = slot / page_slots;
    if (shifts_[page] != -page * page_slots) return;
    covered_.push_back(page);
    shifts_[page] += covered_.size() * page_slots;
  }
  /// Covered pages are numbered from 1, in the order of their items. All others are page 0.
  uint32_t page_of(uint32_t slot) const { return (slot + shifts_[slot / page_slots]) / page_slots; }
  /// In that order, each as its first slot over page_slots.
  std::span<const uint32_t> covered() const { return covered_; }
  size_t pages() const { return covered_.size() + 1; }
  /// Call it once all pages are covered. The items' bytes are zeros.
  void make_items() {
    items_.resize(pages() * page_slots);
    std::memset(static_cast<void*>(items_.data()), 0, items_.size() * sizeof(T));
  }
  SlotView<T> view() { return {items_.data(), shifts_.data()}; }

 private:
  Array<uint32_t> shifts_, covered_;
  Array<T> items_;
};

}  // namespace halo
