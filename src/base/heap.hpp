// Hands out parts of one range of addresses, best fit first, and packs them so that huge pages waste little.
#pragma once

#include <cstddef>
#include <map>
#include <set>
#include <span>

namespace halo {

/// Not safe for threads. Sizes must be multiples of one alignment, which addresses then have too.
class Heap {
 public:
  explicit Heap(std::span<std::byte> range);

  /// Null if no hole is large enough.
  std::byte* take(size_t bytes);
  /// Takes just this part, if it is the start of a hole that large.
  bool take_at(std::byte* start, size_t bytes);
  /// Any part of what was taken.
  void give_back(std::byte* start, size_t bytes);

  size_t taken_bytes() const { return taken_bytes_; }
  /// A *gap* is a hole that is followed by something taken.
  size_t gap_bytes() const { return range_.size() - taken_bytes_ - free_end_bytes(); }
  /// Null unless a gap is large enough.
  std::byte* take_from_gap(size_t bytes);
  /// Their sizes, by their starts. No two touch.
  const std::map<std::byte*, size_t>& holes() const { return holes_; }

 private:
  using Hole = std::map<std::byte*, size_t>::iterator;

  size_t free_end_bytes() const;
  void add_hole(std::byte* start, size_t bytes);
  void remove_hole(Hole hole);

  std::span<std::byte> range_;
  std::map<std::byte*, size_t> holes_;
  std::set<std::pair<size_t, std::byte*>> by_size_;
  size_t taken_bytes_ = 0;
};

}  // namespace halo
