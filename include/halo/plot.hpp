// One box of space, as `populate` fills it. Plots know nothing of each other, so a node makes only its own.
#pragma once

#include <cstdint>
#include <stdexcept>

#include "halo/detail/abi.hpp"
#include "halo/random.hpp"
#include "halo/world.hpp"

namespace halo {

namespace detail {

template <class Record>
uint32_t listed_index() {
  if (index_of<Record> == unlisted) [[unlikely]] {
    throw std::logic_error("name each kind in HALO_MODEL, and each message in world.message<...>()");
  }
  return index_of<Record>;
}

}  // namespace detail

class Plot : public Random {
 public:
  /// `owner` and `key` decide its random numbers and its agents' ids.
  Plot(const detail::Plots& plots, uint64_t index, Id owner, uint64_t key, detail::Nursery& nursery)
      : Random(owner, key), box_(plots.box(index)), index_(index), count_(plots.count()), nursery_(nursery) {}

  const Box& box() const { return box_; }

  /// True for exactly one plot, if the point is in the populated part of the world and not on its
  /// upper faces. On a flat axis only 0 is inside.
  bool contains(Vec3 point) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      const double low = box_.low[axis];
      if (point[axis] != low && !(low < point[axis] && point[axis] < box_.high[axis])) return false;
    }
    return true;
  }

  /// This plot's part of `total`. The parts differ by at most one, and add up to `total` exactly.
  uint64_t share(uint64_t total) const {
    __extension__ using Wide = unsigned __int128;
    return static_cast<uint64_t>(Wide{total} * (index_ + 1) / count_ - Wide{total} * index_ / count_);
  }

  Vec3 random_position() {
    return {uniform(box_.low.x, box_.high.x), uniform(box_.low.y, box_.high.y),
            uniform(box_.low.z, box_.high.z)};
  }

  /// Adds an agent in the plot or on its faces, and returns its id.
  template <class Kind>
  Id add(const Kind& agent, Vec3 position) {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (!(box_.low[axis] <= position[axis] && position[axis] <= box_.high[axis])) {
        throw std::out_of_range(
            "populate placed an agent outside its plot; test plot.contains(position) first");
      }
    }
    const Id id = next_child_id();
    nursery_.add(detail::listed_index<Kind>(), id, position, &agent);
    return id;
  }

 private:
  Box box_;
  uint64_t index_, count_;
  detail::Nursery& nursery_;
};

}  // namespace halo
