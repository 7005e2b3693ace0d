#include "base/arenas.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <cstdint>

namespace halo {
namespace {

/// Frames come and go in each step, so their pages are not returned each time.
constexpr size_t most_idle_arena_bytes = size_t{16} << 20;
constexpr size_t narrowest_returned_bytes = size_t{64} << 10;

}  // namespace

auto Arenas::Arena::with_heap(const auto& change) {
  const std::scoped_lock lock(mutex);
  const auto result = change(heap);
  if (const size_t pages = heap.gap_bytes() / page_bytes; pages != gap_pages) gap_pages = pages;
  return result;
}

void Arenas::Arena::return_pages(size_t unit_bytes) {
  most_taken = 0;
  for (const auto& [start, bytes] : heap.holes()) {
    const size_t skipped = -reinterpret_cast<uintptr_t>(start) % unit_bytes;
    if (bytes >= skipped + unit_bytes)
      madvise(start + skipped, (bytes - skipped) / unit_bytes * unit_bytes, MADV_DONTNEED);
  }
}

Arenas::Arenas(std::span<std::byte> range, size_t count)
    : range_(range), arena_bytes_(range.size() / count / page_bytes * page_bytes) {
  for (size_t index = 0; index < count; ++index)
    arenas_.emplace_back(range.subspan(index * arena_bytes_, arena_bytes_));
}

void* Arenas::take(size_t preferred, size_t bytes) {
  const auto from_gap = [&](Heap& heap) { return heap.take_from_gap(bytes); };
  Arena& own = arenas_[preferred % arenas_.size()];
  void* start = own.with_heap(from_gap);
  if (start == nullptr) {
    Arena& emptiest =
        *std::ranges::max_element(arenas_, {}, [](const Arena& arena) -> size_t { return arena.gap_pages; });
    if (emptiest.gap_pages > own.gap_pages + tolerated_gap_bytes / page_bytes)
      start = emptiest.with_heap(from_gap);
  }
  for (size_t turn = 0; start == nullptr && turn < arenas_.size(); ++turn)
    start =
        arenas_[(preferred + turn) % arenas_.size()].with_heap([&](Heap& heap) { return heap.take(bytes); });
  return start;
}

bool Arenas::resize(void* start, size_t bytes, size_t new_bytes) {
  auto* const first = static_cast<std::byte*>(start);
  if (new_bytes < bytes) give_back(first + new_bytes, bytes - new_bytes);
  return new_bytes <= bytes || arenas_[arena_of(start)].with_heap([&](Heap& heap) {
    return heap.take_at(first + bytes, new_bytes - bytes);
  });
}

void Arenas::give_back(void* start, size_t bytes) {
  Arena& arena = arenas_[arena_of(start)];
  arena.with_heap([&](Heap& heap) {
    arena.most_taken = std::max(arena.most_taken, heap.taken_bytes());
    heap.give_back(static_cast<std::byte*>(start), bytes);
    if (arena.most_taken - heap.taken_bytes() > std::max(most_idle_arena_bytes, arena.most_taken / 16))
      arena.return_pages(page_bytes);
    return true;
  });
}

void Arenas::return_gaps() {
  for (Arena& arena : arenas_) {
    const std::scoped_lock lock(arena.mutex);
    arena.return_pages(narrowest_returned_bytes);
  }
}

}  // namespace halo
