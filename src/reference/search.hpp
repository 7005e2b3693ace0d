// Finds neighbours in a textbook cell list, or, to check that, by looking at every agent.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "reference/population.hpp"

namespace halo {

enum class PlainSearch : uint8_t { cells, all_pairs };

class CellList {
 public:
  struct Sighting {
    Vec3 offset;         ///< from the agent to the neighbour's nearest image
    uint32_t index = 0;  ///< of the neighbour
  };

  /// `domain` and `agents` must outlive this, and the agents must not move.
  CellList(const Domain& domain, const Population& agents, PlainSearch search);

  /// Replaces `found` by the agents nearer to `position` than the radius, except `self`, in order of id.
  void neighbours(Id self, Vec3 position, std::vector<Sighting>& found) const;

 private:
  struct Entry {
    Vec3 position;
    uint64_t cell;
    uint32_t agent;
  };

  /// A cell's coordinate on one axis and those next to it, each once.
  struct Adjacent {
    std::array<uint64_t, 3> cells{};
    size_t count = 0;
  };

  uint64_t coordinate(Vec3 position, size_t axis) const;
  Adjacent adjacent(Vec3 position, size_t axis) const;
  uint64_t cell_at(uint64_t x, uint64_t y, uint64_t z) const { return x + cells_[0] * (y + cells_[1] * z); }
  /// Cells share buckets, so that empty space costs no memory.
  size_t bucket_of(uint64_t cell) const { return cell & (starts_.size() - 2); }

  const Domain& domain_;
  const Population& agents_;
  std::array<uint64_t, 3> cells_{1, 1, 1};
  std::vector<uint32_t> starts_;  ///< where each bucket's entries begin; a power of two, and one more
  Array<Entry> entries_;
};

}  // namespace halo
