// The simulator's only source of chance. Unlike <random>'s distributions, it is the same everywhere.
#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "platform/loop.hpp"

namespace halo::sim {

struct Range {
  Duration least;
  Duration most;
};

class Random {
 public:
  explicit Random(uint64_t seed) : engine_(seed) {}

  uint64_t bits() { return engine_(); }
  /// `count` must not be zero.
  uint64_t below(uint64_t count) { return bits() % count; }
  double fraction() { return static_cast<double>(bits() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration within(Range range) {
    return range.least + Duration(below((range.most - range.least).count() + 1));
  }

  template <class Items>
  auto& pick(Items& items) {
    return *std::next(std::begin(items), static_cast<ptrdiff_t>(below(std::size(items))));
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace halo::sim
