// The blocks that hold one state of a node: how to find them, and which can affect which.
//
// A set never changes. When the blocks must, a new set takes over from some state on, and shares with the old
// one every block whose box stays. So blocks at different steps may belong to different sets.
#pragma once

#include <memory>
#include <vector>

#include "step/block.hpp"
#include "step/block_plan.hpp"

namespace halo {

class BlockSet {
 public:
  static constexpr uint32_t none = BlockPlan::foreign;

  struct Entry {
    std::shared_ptr<Block> block;
    std::vector<uint32_t> near;       ///< the blocks within StepRules::reach, with this one
    std::vector<uint32_t> in_sight;   ///< the other blocks within a radius
    std::vector<Box> boxes_in_sight;  ///< theirs, side by side
    Box unseen;                       ///< the part of the box that none of those can see
    std::vector<Extent> extents;      ///< of the whole box, for each local grid
    /// On each axis the box has three *bands*: below `unseen`, within it and above it. For each 64 of
    /// `in_sight`, each axis and each band, this has the bits of those that can see the band.
    std::vector<std::array<std::array<uint64_t, 3>, 3>> band_readers;
  };

  /// `last` may be null. The voxels have room for `span`, which holds the region before and after the change.
  BlockSet(const StepRules& rules, BlockPlan plan, const Box& span, const BlockSet* last);

  const BlockPlan& plan() const { return plan_; }
  /// Whether `plan` has the same blocks.
  bool follows(const BlockPlan& plan) const;
  VoxelStore& voxels() const { return *voxels_; }
  /// Set by whoever finds that a block should be cut before the next regular plan.
  mutable std::atomic<bool> is_overfull = false;

  uint32_t size() const { return static_cast<uint32_t>(entries_.size()); }
  const Entry& operator[](uint32_t index) const { return entries_[index]; }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }

  /// Blocks with neighbouring indices are near each other, so each thread has a compact part of the region.
  size_t thread_of(uint32_t index, size_t threads) const { return index * threads / size(); }

  /// `none` if no block is there.
  uint32_t at(Vec3 position) const {
    const BoxTree::Branch& leaf = plan_.tree.leaf_at(position);
    return leaf.box.contains(position) ? leaf.value : none;
  }
  /// The block with just this box, or `none`.
  uint32_t with_box(const Box& box) const {
    const BoxTree::Branch& leaf = plan_.tree.leaf_at(box.low);
    return leaf.box == box ? leaf.value : none;
  }
  /// Calls visit(index).
  void for_each_near(const Box& box, double distance, const auto& visit) const {
    plan_.tree.for_each_near(domain_, box, distance, [&](const BoxTree::Branch& leaf) {
      if (leaf.value != none) visit(leaf.value);
    });
  }

 private:
  void link(const StepRules& rules);

  const Domain& domain_;
  BlockPlan plan_;  ///< its leaves hold places in entries_
  std::vector<Entry> entries_;
  std::shared_ptr<VoxelStore> voxels_;
  uint32_t next_serial_ = 0;
};

/// Where the block's agents are, as closely as the next plan needs to know.
Clump census_of(const StepRules& rules, const SlotStore::Access& access, const BlockPlan& plan,
                const Block& block, const Box& region, uint64_t state);

}  // namespace halo
