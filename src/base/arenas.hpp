// One range of addresses, cut into *arenas*: heaps with a lock each, so that threads can have their own.
//
// Threads that shared a heap would queue for its lock, and would all wait while the system clears the same
// fresh page at its end. Any thread may give a part back.
#pragma once

#include <atomic>
#include <deque>
#include <mutex>

#include "base/heap.hpp"

namespace halo {

/// Safe for threads. Sizes must be multiples of one alignment, as in a Heap.
class Arenas {
 public:
  static constexpr size_t page_bytes = size_t{2} << 20;
  /// An arena does not grow while another has so many more bytes in gaps, and a gap that fits.
  static constexpr size_t tolerated_gap_bytes = size_t{4} << 20;

  /// `range` is private, anonymous memory. Pages of it that have fallen empty are given back to the system.
  Arenas(std::span<std::byte> range, size_t count);

  bool holds(const void* start) const {
    return start >= range_.data() && start < range_.data() + range_.size();
  }
  size_t arena_of(const void* start) const {
    return (static_cast<const std::byte*>(start) - range_.data()) / arena_bytes_;
  }

  /// From the `preferred` arena, modulo their count, as a rule. Null if none has room.
  void* take(size_t preferred, size_t bytes);
  /// False if the part cannot grow where it is.
  bool resize(void* start, size_t bytes, size_t new_bytes);
  void give_back(void* start, size_t bytes);
  /// Gives the system the small pages of all but the narrowest holes.
  void return_gaps();

 private:
  struct alignas(64) Arena {
    explicit Arena(std::span<std::byte> range) : heap(range) {}

    /// Calls change(heap) under the lock, and returns what it does.
    auto with_heap(const auto& change);
    /// Those of its holes, in aligned runs of `unit_bytes`.
    void return_pages(size_t unit_bytes);

    std::mutex mutex;
    Heap heap;
    size_t most_taken = 0;                          ///< since pages were last returned
    alignas(64) std::atomic<size_t> gap_pages = 0;  ///< others read it without the lock; it seldom changes
  };

  std::span<std::byte> range_;
  size_t arena_bytes_;
  std::deque<Arena> arenas_;
};

}  // namespace halo
