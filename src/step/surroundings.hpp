// One block's agents and all that they can see, gathered where they fit in a core's cache.
//
// It is a copy of the state that the step began with, so rules can change the block in place. A kind's
// ghosts are gathered, and its indices built, only when some rule first asks for them. Ghosts are
// gathered only as far out as that kind has ever been searched for, until a rule looks farther.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "step/block_set.hpp"
#include "step/cell_index.hpp"
#include "step/id_finder.hpp"

namespace halo {

// Field by field: a whole Sighting would be put together on the stack, and reading it back stalls.
inline void note(detail::Sighting& sighting, Vec3 offset, uint32_t index) {
  sighting.offset.x = offset.x;
  sighting.offset.y = offset.y;
  sighting.offset.z = offset.z;
  sighting.index = index;
}

class Surroundings {
 public:
  /// The agents of one kind: the block's own, in the block's order, and then ghosts.
  struct Gathered {
    size_t own = 0;
    Array<Point> points;
    Array<Id> ids;
    Bytes visible;
    detail::Crowd crowd;
  };

  Surroundings(const Model& model, const Kernels& kernels);

  /// Call before any rule runs. The block must have agents, and lose none until its rules have all run.
  void enter(const Block& block, std::span<const BlockSet::BoundaryLayerZone> near_boundary_layers,
             uint64_t state);

  size_t own(uint32_t kind) const { return kinds_[kind].own; }
  const Point* own_points(uint32_t kind) const { return kinds_[kind].points.data(); }
  const Gathered& gathered(uint32_t kind);
  /// False if no periodic wall lies between any two of them.
  bool wraps() const { return ruler_.wraps; }
  /// For each kind, its crowd: empty until it has been gathered.
  const detail::Crowd* const* crowds() const { return crowds_.data(); }
  /// `seekers` says about how many will search it. For a few, one with smaller cells will do.
  const CellIndex& index(uint32_t kind, double range, size_t seekers = SIZE_MAX);

  bool find(uint32_t self_kind, size_t self, uint32_t kind, Id id, detail::Sighting& found);

 private:
  struct Index {
    CellIndex cells;
    double shortest_range = 0;  ///< for which its rows have been found not too wide
  };

  struct Kind : Gathered {
    double usual_reach = 0;        ///< the longest range of any search for this kind so far, in any block
    double reach = 0;              ///< out to which this block's ghosts have been gathered
    Window window;                 ///< the space within `reach` of the block's agents
    std::vector<ByteView> tables;  ///< of all ghosts that may be in sight
    bool has_ghosts = false;
    std::deque<Index> indices;
    size_t built_indices = 0;
  };

  void copy_own(uint32_t kind, Box& occupied);
  void gather(uint32_t kind, double reach);
  void add_ghosts(Kind& kind, const RowFormat& format, const Window* gathered_before);
  uint32_t place_of(uint32_t kind, Id id, size_t guess);

  const Domain& domain_;
  Kernels kernels_;
  const Block* block_ = nullptr;
  Window occupied_;  ///< just holds the block's agents
  Ruler ruler_;

  Array<const std::byte*> taken_rows_;
  std::vector<Kind> kinds_;
  std::vector<IdFinder> finders_;  ///< for each kind
  std::vector<const detail::Crowd*> crowds_;
};

}  // namespace halo
