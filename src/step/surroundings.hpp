// One block's agents and all that they can see, gathered where they fit in a core's cache.
//
// It is a copy of the state that the step began with, so rules can change the block in place. A kind's
// ghosts are gathered, and its indices built, only when some rule first asks for them.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "step/block.hpp"
#include "step/cell_index.hpp"
#include "step/id_table.hpp"

namespace halo {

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
  void enter(const Block& block, uint64_t state);

  size_t own(uint32_t kind) const { return kinds_[kind].own; }
  const Gathered& gathered(uint32_t kind);
  /// For each kind, its crowd: empty until it has been gathered.
  const detail::Crowd* const* crowds() const { return crowds_.data(); }
  const CellIndex& index(uint32_t kind, double range);

  /// The agents of `kind` within `range` of the block's agent `self` of `self_kind`, in order of id.
  void neighbours(uint32_t self_kind, size_t self, uint32_t kind, double range, Array<detail::Sighting>& out);
  bool find(uint32_t self_kind, size_t self, uint32_t kind, Id id, detail::Sighting& found);

 private:
  struct Kind : Gathered {
    bool has_ghosts = false, has_table = false;
    IdTable table;
    std::deque<CellIndex> indices;
    std::vector<std::pair<double, const CellIndex*>> index_for_range;
    size_t built_indices = 0;
  };

  void add_ghosts(Kind& kind, const RowFormat& format, ByteView rows) const;
  void sort_by_id(const Id* ids, Array<detail::Sighting>& out);

  const Domain& domain_;
  Kernels kernels_;
  const Block* block_ = nullptr;
  uint64_t state_ = 0;
  Window window_;
  std::vector<Kind> kinds_;
  std::vector<const detail::Crowd*> crowds_;
  Array<uint32_t> seekers_, found_;
  Array<detail::Sighting> unsorted_;
};

}  // namespace halo
