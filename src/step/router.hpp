// Puts what has reached this node among the arrivals of the blocks that it concerns. Each thread has one.
#pragma once

#include <vector>

#include "step/sort_planner.hpp"
#include "step/transition.hpp"

namespace halo {

class Router {
 public:
  /// `rules` must outlive this.
  explicit Router(const StepRules& rules);

  /// All that follows is for `state`, which the transition makes. If `open` is given, it marks the only
  /// blocks that are waiting for these rows. Others may be running, so they are left alone, whatever a peer
  /// claims.
  void aim(const Transition& transition, uint64_t state, const SortedKinds& sorted,
           const std::vector<bool>* open = nullptr);

  /// The other blocks that can see the agent get a loose ghost, unless its kind is sorted or its new block is
  /// renewed: that block then shows it. Throws Corrupt if no open block is there.
  void add_migrant(uint32_t kind, Id id, const Vec3& position, const void* record);
  /// The same for rows of migrants, which locks each block once for many of them.
  void add_migrants(uint32_t kind, ByteView rows);
  void add_ghost(uint32_t kind, const std::byte* row);
  /// The source must last until its readers have stepped.
  void add_ghost_source(GhostSource source, std::span<const uint32_t> readers);
  void add_agent_message(const std::byte* row);
  /// `candidates` include all blocks that hold the voxel.
  void add_deposit(const VoxelDeposit& deposit, std::span<const uint32_t> candidates);

  /// With several threads, single rows are held back until this is called, which locks each block once. Call
  /// it before anyone may read the arrivals, and before the next aim().
  void flush();
  /// Forgets the rows that are held back.
  void discard();

  /// A ghost's row, valid until the next call.
  const std::byte* ghost_of(uint32_t kind, Id id, const Vec3& position, const void* record);

 private:
  /// A row, and the block that it is for.
  struct Addressed {
    uint32_t block = 0, row = 0;
  };

  /// Valid until the next call.
  const std::byte* visible_of(uint32_t kind, const void* record);
  uint32_t home_of(const Vec3& position) const;
  bool needs_loose_ghosts(uint32_t kind, uint32_t home) const {
    return rules_.formats[kind].has_ghosts && !(*sorted_)[kind] && !targets_[home].is_renewed;
  }
  /// Calls visit(index) for each other block that can see a place in block `home`.
  void for_each_reader(uint32_t home, const Vec3& position, const auto& visit) const;
  /// Appends each addressed row to that table of its block's arrivals.
  void hand_out(std::span<const Addressed> addressed, const std::byte* rows, size_t row_bytes, uint32_t kind,
                Bytes Arrivals::Kind::*table);
  /// Calls add(arrived) under the block's lock, if it is open.
  void with_arrivals(uint32_t index, const auto& add);
  /// The same, or with the rows that are held back for the block.
  void with_held_back(uint32_t index, const auto& add);

  const StepRules& rules_;
  const Domain& domain_;
  size_t agent_message_bytes_;
  const BlockSet* blocks_ = nullptr;
  std::span<const Transition::Target> targets_;
  const SortedKinds* sorted_ = nullptr;
  size_t parity_ = 0;
  const std::vector<bool>* open_ = nullptr;
  Bytes visible_, ghost_;
  Bytes ghosts_;
  Array<Addressed> to_homes_, to_readers_;
  Array<uint32_t> ends_, rows_by_block_;
  Array<uint32_t> held_blocks_;  ///< for which the first of `held_` are
  std::vector<Arrivals> held_;
  Array<uint32_t> place_in_held_;  ///< for each block; it counts only if `held_blocks_` agrees
};

}  // namespace halo
