#include "base/heap.hpp"

namespace halo {

Heap::Heap(std::span<std::byte> range) : range_(range) { add_hole(range.data(), range.size()); }

std::byte* Heap::take(size_t bytes) {
  const auto best = by_size_.lower_bound({bytes, nullptr});
  if (best == by_size_.end()) return nullptr;
  std::byte* const start = best->second;
  take_at(start, bytes);
  return start;
}

std::byte* Heap::take_from_gap(size_t bytes) {
  auto best = by_size_.lower_bound({bytes, nullptr});
  if (best != by_size_.end() && best->second + best->first == range_.data() + range_.size()) ++best;
  if (best == by_size_.end()) return nullptr;
  std::byte* const start = best->second;
  take_at(start, bytes);
  return start;
}

size_t Heap::free_end_bytes() const {
  if (holes_.empty()) return 0;
  const auto [start, bytes] = *holes_.rbegin();
  return start + bytes == range_.data() + range_.size() ? bytes : 0;
}

bool Heap::take_at(std::byte* start, size_t bytes) {
  const auto hole = holes_.find(start);
  if (hole == holes_.end() || hole->second < bytes) return false;
  const size_t rest = hole->second - bytes;
  remove_hole(hole);
  add_hole(start + bytes, rest);
  taken_bytes_ += bytes;
  return true;
}

void Heap::give_back(std::byte* start, size_t bytes) {
  taken_bytes_ -= bytes;
  if (const auto after = holes_.find(start + bytes); after != holes_.end()) {
    bytes += after->second;
    remove_hole(after);
  }
  if (auto before = holes_.lower_bound(start); before != holes_.begin()) {
    if (--before; before->first + before->second == start) {
      start = before->first;
      bytes += before->second;
      remove_hole(before);
    }
  }
  add_hole(start, bytes);
}

void Heap::add_hole(std::byte* start, size_t bytes) {
  if (bytes == 0) return;
  holes_.emplace(start, bytes);
  by_size_.emplace(bytes, start);
}

void Heap::remove_hole(Hole hole) {
  by_size_.erase({hole->second, hole->first});
  holes_.erase(hole);
}

}  // namespace halo
