// Finds a place in a list from the id that is there. Built at once, and never changed.
#pragma once

#include <bit>
#include <cstdint>
#include <halo/id.hpp>

#include "base/array.hpp"

namespace halo {

/// Holds places only. Both calls take id_at(place), which reads the list.
class IdTable {
 public:
  static constexpr uint32_t absent = ~uint32_t{0};

  /// If an id is listed twice, its first place is found.
  void build(size_t count, const auto& id_at) {
    const size_t size = std::bit_ceil(4 * count + 4);
    shift_ = 64 - std::countr_zero(size);
    places_.assign(size, absent);
    for (uint32_t place = 0; place < count; ++place) {
      size_t slot = home(id_at(place));
      while (places_[slot] != absent) slot = (slot + 1) & (size - 1);
      places_[slot] = place;
    }
  }

  uint32_t find(Id id, const auto& id_at) const {
    for (size_t slot = home(id);; slot = (slot + 1) & (places_.size() - 1)) {
      const uint32_t place = places_[slot];
      if (place == absent || id_at(place) == id) return place;
    }
  }

 private:
  // Ids that the engine makes are random, but imported ones may just count up.
  size_t home(Id id) const { return ((id.high + id.low) * 0x9e3779b97f4a7c15U) >> shift_; }

  Array<uint32_t> places_;
  int shift_ = 0;
};

}  // namespace halo
