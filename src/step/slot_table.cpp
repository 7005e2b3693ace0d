#include "step/slot_table.hpp"

#include <algorithm>

#include "step/slices.hpp"

namespace halo {

void SlotTable::mark(size_t first, size_t end) {
  while (first < end) {
    const size_t count = std::min(end - first, 64 - first % 64);
    pages_[first / page_slots].bits[first % page_slots / 64] |= ~uint64_t{0} >> (64 - count) << first % 64;
    first += count;
  }
}

size_t SlotTable::extend(SlotStore::Access& access, size_t count) {
  const size_t first = size_, pages = (first + count + page_slots - 1) / page_slots;
  access.reserve_pages(kind_, pages - std::min(pages, pages_.size()));
  while (pages_.size() < pages) pages_.push_back({access.take_page(kind_), {}});
  mark(first, first + count);
  size_ += count;
  agents_ += count;
  return first;
}

void SlotTable::refill(size_t most, Array<uint32_t>& indices) {
  size_t left = std::min(most, size_ - agents_);
  agents_ += left;
  uint32_t* next = indices.extend(left);
  for (uint32_t first = 0; left != 0; first += 64) {
    uint64_t& bits = pages_[first / page_slots].bits[first % page_slots / 64];
    for (; left != 0 && ~bits != 0; --left, bits |= bits + 1) *next++ = first + std::countr_one(bits);
  }
}

void SlotTable::rewind() {
  close_up(std::min(2 * size_ + 1, pages_.size() * page_slots));
  for (PageSlots& page : pages_) page.bits = {};
  size_ = agents_ = 0;
}

void SlotTable::close_up(size_t count) {
  const size_t pages = (count + page_slots - 1) / page_slots;
  while (pages_.size() > pages) {
    std::array<Slot, 64> spare{};
    const size_t some = std::min(pages_.size() - pages, spare.size());
    std::ranges::transform(std::span(pages_).last(some), spare.begin(), &PageSlots::first);
    store_.give_back(kind_, std::span(spare).first(some));
    pages_.resize(pages_.size() - some);
  }
  for (PageSlots& page : pages_) page.bits = {};
  mark(0, size_ = agents_ = count);
}

void SlotTable::take(const SlotColumns& columns, const SlotTable& from, const Placement& placement) {
  Bytes staged;
  staged.reserve(std::min(
      placement.count * std::max({sizeof(Id), columns.visible_bytes, columns.position_bytes}), slice_bytes));
  const auto take_column = [&](std::byte* column, size_t width) {
    for_each_slice_across(placement.count, width, [&](size_t offset, size_t bytes) {
      staged.clear();
      std::byte* const rows = staged.extend(placement.count * bytes);
      std::byte* const slice = column + offset;
      with_copier(bytes, [&](auto copy) {
        placement.for_each([=, pages = from.pages_.data()](size_t index, size_t place) {
          copy(rows + place * bytes, slice + (pages[index / page_slots].first + index % page_slots) * width);
        });
      });
      for (size_t done = 0, run = 0; done < placement.count; done += run) {
        const size_t index = placement.first + done;
        run = bytes != width ? 1 : std::min(page_slots - index % page_slots, placement.count - done);
        std::memcpy(slice + slot(index) * width, rows + done * bytes, run * bytes);
      }
    });
  };
  take_column(reinterpret_cast<std::byte*>(columns.ids), sizeof(Id));
  take_column(columns.visible, columns.visible_bytes);
  take_column(columns.positions, columns.position_bytes);
}

void SlotTable::reorder(const SlotColumns& columns, const Placement& placement) {
  take(columns, *this, placement);
  close_up(placement.count);
}

bool SlotTable::bring_home(SlotStore::Access& access, uint64_t state) {
  Array<Slot> foreign;
  for (PageSlots& page : pages_) {
    if (access.is_at_home(kind_, page.first)) continue;
    const Slot old = std::exchange(page.first, access.take_page(kind_));
    foreign.push_back(old);
    const SlotColumns columns = access.columns(kind_, state);
    std::copy_n(columns.ids + old, page_slots, columns.ids + page.first);
    std::copy(columns.position_at(old), columns.position_at(old + page_slots),
              columns.position_at(page.first));
    std::copy(columns.visible_at(old), columns.visible_at(old + page_slots), columns.visible_at(page.first));
  }
  if (!foreign.empty()) store_.give_back(kind_, foreign);
  return !foreign.empty();
}

void SlotTable::compact(const SlotColumns& columns) {
  Array<uint32_t> new_indices(size_, Placement::nowhere);
  uint32_t next = 0;
  for_each([&](uint32_t index, Slot) { new_indices[index] = next++; });
  reorder(columns, {new_indices, 0, agents_});
}

void SlotIndices::learn(const SlotTable& table) {
  for (const uint32_t page : pages_) firsts_[page] = absent;
  pages_.clear();
  for (const PageSlots& slots : table.pages()) {
    const uint32_t page = slots.first / page_slots;
    if (page >= firsts_.size()) firsts_.resize(page + 1, absent);
    firsts_[page] = static_cast<uint32_t>(pages_.size()) * page_slots;
    pages_.push_back(page);
  }
}

}  // namespace halo
