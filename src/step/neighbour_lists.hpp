// The neighbours of all of a block's agents at once, within their own kind, each list in order of id.
//
// Each pair is found and tested once, and no list is sorted. Instead the agents are, and then in that
// order each adds itself to the lists of its partners.
#pragma once

#include <span>

#include "step/cell_index.hpp"

namespace halo {

// Field by field: a whole Sighting would be put together on the stack, and reading it back stalls.
inline void note(detail::Sighting& sighting, Vec3 offset, uint32_t index) {
  sighting.offset.x = offset.x;
  sighting.offset.y = offset.y;
  sighting.offset.z = offset.z;
  sighting.index = index;
}

class NeighbourLists {
 public:
  /// The agents in an index, and maybe more. Their memory must last as long as the lists are used.
  struct Agents {
    const Id* ids = nullptr;
    const Point* points = nullptr;
    size_t own = 0;
    Ruler ruler;
  };

  /// `view` reaches a little farther than `range`. Gives up, and returns false, if the lists would be so
  /// long that they left the cache.
  bool build(const Kernels& kernels, const CellView& view, const Seekers& members, const Agents& agents,
             double range);

  /// Of one of the block's own agents, which ask in order. Valid until another one asks.
  std::span<const detail::Sighting> of(size_t agent) {
    if (agent >= sighted_end_) sight_from(agent);
    return {sightings_.data() + (starts_[agent] - starts_[sighted_begin_]),
            starts_[agent + 1] - starts_[agent]};
  }

 private:
  struct Entry {
    uint32_t agent, partner;
  };

  void keep_true_pairs(Candidates& pairs, double range) const;
  void order_by_id(std::span<const Id> ids);
  void sight_from(size_t agent);

  Agents agents_;
  Array<uint32_t> seekers_, found_;  ///< the pairs
  Array<uint32_t> starts_, ends_;    ///< of each agent's list
  Array<uint32_t> buckets_, order_;  ///< the latter has the agents in order of id
  Array<Entry> by_id_;               ///< each pair both ways round, in order of the partner's id
  Array<Entry> lists_;
  Array<detail::Sighting> sightings_;  ///< the lists of the agents from sighted_begin_ to sighted_end_
  size_t sighted_begin_ = 0, sighted_end_ = 0;
};

}  // namespace halo
