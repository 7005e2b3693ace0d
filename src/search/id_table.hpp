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
    const size_t size = std::bit_ceil(count + 2);
    shift_ = 64 - std::countr_zero(size);
    firsts_.assign(size, absent);
    nexts_.resize(count);
    // Chains, since they are made without a branch: most tables are built for only a few lookups.
    uint32_t* const firsts = firsts_.data();
    uint32_t* const nexts = nexts_.data();
    const int shift = shift_;
    for (auto place = static_cast<uint32_t>(count); place-- > 0;)
      nexts[place] = std::exchange(firsts[home(id_at(place), shift)], place);
  }

  uint32_t find(Id id, const auto& id_at) const {
    uint32_t place = firsts_[home(id, shift_)];
    while (place != absent && id_at(place) != id) place = nexts_[place];
    return place;
  }

  // Ids that the engine makes are random, but imported ones may just count up.
  static size_t home(Id id, int shift) { return ((id.high + id.low) * 0x9e3779b97f4a7c15U) >> shift; }

 private:
  Array<uint32_t> firsts_, nexts_;
  int shift_ = 0;
};

}  // namespace halo
