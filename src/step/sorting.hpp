// All that gives a block's agents other slots, and corrects what remembers their old ones.
//
// A link within the block follows its agent. One that leads out of the block is forgotten, and the rule that
// next follows it searches by the id. So no block needs to know how another was renumbered.
#pragma once

#include "search/search.hpp"
#include "step/block.hpp"
#include "step/sort_planner.hpp"

namespace halo {

/// Each thread has one.
class Sorter {
 public:
  explicit Sorter(size_t kinds) : renumberings_(kinds) {}

  /// Call it before a table that is to be sorted takes its arrivals. They may get a page that another block's
  /// sort has just given back, and links that still lead there are not to them.
  void note_linkable(const AgentTable& table) { renumberings_[table.kind()].linkable = table.size(); }
  /// Closes up the vacant slots of these kinds, and puts their agents in order of place and of links. The
  /// whole node must do that in this state, and nobody else may be reading the block. If it `brings_home`,
  /// they get slots of this thread's home.
  void sort(SlotStore::Access& access, Search& search, Block& block, uint64_t state, const SortedKinds& kinds,
            bool brings_home);
  /// Copies into a new block the agents in its box of one that it replaces, in their order, and their share
  /// of its costs.
  void inherit(SlotStore::Access& access, Block& heir, const Block& ancestor, uint64_t state);
  /// For when the block may no longer read some slots that it could.
  void forget_outward_links(Block& block);

 private:
  /// Of one table.
  struct Renumbering {
    SlotIndices old_indices;
    Array<uint32_t> new_indices;  ///< for each old one; SlotIndices::absent if the agent is gone
    size_t linkable = 0;          ///< links lead only to the old indices below this

    /// The agents at these old indices get those from `first` on.
    Placement assign(size_t old_size, std::span<const uint32_t> indices, size_t first);
    Slot new_slot(const SlotTable& table, Slot old) const;
  };

  void sort_kind(Search& search, const SlotColumns& columns, const Box& box, Block::Kind& kind);

  std::vector<Renumbering> renumberings_;  ///< for each kind
  Array<Slot> slots_;
  Array<uint32_t> indices_;
};

}  // namespace halo
