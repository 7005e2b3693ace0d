#include "search/kept_pairs.hpp"

#include <bit>

#include "base/error.hpp"
#include "search/slot_list.hpp"

namespace halo {
namespace {

/// Lists one of the slots that are outside for each cache line of positions, and a few twice.
void list_lines(std::span<const uint32_t> slots, const auto& is_outside, size_t position_bytes,
                Array<uint32_t>& lines) {
  std::array<uint32_t, 512> recent{};
  const int line_bits = std::countr_zero(64 / position_bytes);
  append_slots(lines, slots.size(), [&](uint32_t* room) {
    size_t count = 0;
    for (const uint32_t slot : slots) {
      room[count] = slot;
      count += is_outside(slot) ? 1 : 0;
    }
    for (const uint32_t slot : std::span(room, std::exchange(count, 0))) {
      const uint32_t line = slot >> line_bits;
      room[count] = slot;
      count += std::exchange(recent[line % recent.size()], line) != line ? 1 : 0;
    }
    return count;
  });
}

}  // namespace

KeptPairs::KeptPairs(const std::array<End, 2>& ends, size_t pages_in_tile, size_t position_bytes)
    : pages_in_tile_(pages_in_tile) {
  HALO_CHECK(std::has_single_bit(pages_in_tile));
  const bool one_kind = &ends[0].pages == &ends[1].pages;
  if (one_kind) {
    for (const uint32_t page : ends[0].pages.covered()) pages_.push_back(page * page_slots);
  }
  starts_.assign(std::max<size_t>((pages_.size() + pages_in_tile - 1) / pages_in_tile, 1) + 1, {});
  order_by_tiles(ends);

  thread_local Array<uint32_t> lines;
  for (size_t end = 0; end < ends.size(); ++end) {
    const auto& numbers = ends[end].pages;
    const uint32_t width = one_kind ? pages_in_tile : numbers.covered().size();
    lines.clear();
    for (size_t index = 0; index < tiles(); ++index) {
      const uint32_t first = 1 + index * width, from = starts_[index].pair;
      list_lines(
          {ends_[end].data() + from, starts_[index + 1].pair - from},
          [&](uint32_t slot) { return numbers.page_of(slot) - first >= width; }, position_bytes, lines);
      starts_[index + 1].outside[end] = lines.size();
    }
    outside_[end] = lines;
  }
}

// A counting sort. Foreign agents are in page 0, which the subtraction puts last.
void KeptPairs::order_by_tiles(const std::array<End, 2>& ends) {
  const size_t count = ends[0].slots.size();
  starts_.back().pair = count;
  if (tiles() == 1) {
    ends_ = {Array(ends[0].slots), Array(ends[1].slots)};
    return;
  }
  const auto& numbers = ends[0].pages;
  const uint32_t *const self = ends[0].slots.data(), *const other = ends[1].slots.data();
  const auto tile_of = [&, last = static_cast<uint32_t>(pages_.size() - 1),
                        shift = std::countr_zero(pages_in_tile_)](size_t pair) {
    return std::min({numbers.page_of(self[pair]) - 1, numbers.page_of(other[pair]) - 1, last}) >> shift;
  };
  thread_local Array<uint32_t> room;
  room.assign(tiles(), 0);
  uint32_t *const tile_of_pair = room.extend(count), *const next = room.data();
  for (size_t pair = 0; pair < count; ++pair) ++next[tile_of_pair[pair] = tile_of(pair)];
  for (uint32_t index = 0, sum = 0; index < tiles(); ++index) {
    starts_[index].pair = sum;
    sum += std::exchange(next[index], sum);
  }
  for (Array<uint32_t>& slots : ends_) slots.resize(count);
  uint32_t *const selves = ends_[0].data(), *const others = ends_[1].data();
  for (size_t pair = 0; pair < count; ++pair) {
    const uint32_t place = next[tile_of_pair[pair]]++;
    selves[place] = self[pair];
    others[place] = other[pair];
  }
}

KeptPairs::Tile KeptPairs::tile(size_t index) const {
  const Start &from = starts_[index], &to = starts_[index + 1];
  const size_t first_page = index * pages_in_tile_;
  Tile tile{.pages = {pages_.data() + first_page, std::min(pages_in_tile_, pages_.size() - first_page)}};
  for (size_t end = 0; end < ends_.size(); ++end) {
    tile.ends[end] = {ends_[end].data() + from.pair, to.pair - from.pair};
    tile.outside[end] = {outside_[end].data() + from.outside[end], to.outside[end] - from.outside[end]};
  }
  return tile;
}

size_t KeptPairs::first_tile_after(uint32_t first_slot) const {
  const size_t page = std::ranges::find(pages_, first_slot) - pages_.begin();
  return page == pages_.size() ? 0 : page / pages_in_tile_ + 1;
}

size_t KeptPairs::bytes() const {
  size_t words = pages_.capacity();
  for (size_t end = 0; end < ends_.size(); ++end) words += ends_[end].capacity() + outside_[end].capacity();
  return words * sizeof(uint32_t) + starts_.capacity() * sizeof(Start);
}

}  // namespace halo
