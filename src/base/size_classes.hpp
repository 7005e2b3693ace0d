// One thread's cache of freed parts of the arenas, by size class.
//
// Each step grows and frees thousands of small arrays, and each visit to a Heap walks two trees that have
// long left the processor's caches. See journal/what-does-not-shrink.md.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>

namespace halo {

class SizeClasses {
 public:
  /// Slabs of agents are larger, so rounding wastes none of their memory.
  static constexpr size_t least_bytes = 1024, most_bytes = size_t{64} << 10;

  /// The size of the class: there are four for each power of two.
  static constexpr size_t round_up(size_t bytes) {
    const size_t unit = std::bit_floor(bytes) / per_octave;
    return (bytes + unit - 1) & -unit;
  }

  /// Null if there is none. Here and below, `bytes` is a class's size.
  void* take(size_t bytes) {
    Class& parts = classes_[index_of(bytes)];
    return parts.count == 0 ? nullptr : parts.starts[--parts.count];
  }

  /// False if the class is full.
  bool keep(void* start, size_t bytes) {
    Class& parts = classes_[index_of(bytes)];
    if (parts.count == parts.starts.size() || parts.count * bytes >= most_bytes_in_class) return false;
    parts.starts[parts.count++] = start;
    return true;
  }

  /// Calls give_back(start, bytes) for each part, and forgets it.
  void empty_into(const auto& give_back) {
    for (size_t bytes = least_bytes; bytes <= most_bytes; bytes = round_up(bytes + 1)) {
      while (void* const start = take(bytes)) give_back(start, bytes);
    }
  }

 private:
  static constexpr size_t per_octave = 4, most_bytes_in_class = size_t{128} << 10;

  struct Class {
    size_t count = 0;
    std::array<void*, 31> starts{};
  };

  static constexpr size_t index_of(size_t bytes) {
    const size_t octave = std::bit_width(bytes / least_bytes) - 1;
    return per_octave * octave + (bytes >> octave) * per_octave / least_bytes - per_octave;
  }

  std::array<Class, per_octave*(std::bit_width(most_bytes / least_bytes) - 1) + 1> classes_{};
};

}  // namespace halo
