// Puts what has reached this node among the arrivals of the blocks that it concerns. Each thread has one.
#pragma once

#include <vector>

#include "step/block_set.hpp"

namespace halo {

class Router {
 public:
  /// `rules` must outlive this.
  explicit Router(const StepRules& rules);

  /// All that follows is for `state`, which `blocks` hold. If `open` is given, it marks the only blocks that
  /// are waiting for these rows. Others may be running, so they are left alone, whatever a peer claims.
  void aim(const BlockSet& blocks, uint64_t state, const std::vector<bool>* open = nullptr);

  /// Also shows the agent to the other blocks that can see it. Throws Corrupt if no open block is there.
  void add_migrant(uint32_t kind, Id id, Vec3 position, const void* record);
  void add_ghost(uint32_t kind, const std::byte* row);
  /// The rows must stay where they are until their readers have stepped.
  void add_ghost_table(uint32_t kind, ByteView rows, std::span<const uint32_t> readers);
  void add_letter(const std::byte* row);
  /// `candidates` include all blocks that hold the voxel.
  void add_deposit(const VoxelDeposit& deposit, std::span<const uint32_t> candidates);

  /// A ghost's row, valid until the next call.
  const std::byte* ghost_of(uint32_t kind, Id id, Vec3 position, const void* record);

 private:
  /// Calls add(arrived) under the block's lock, if it is open.
  void with_arrivals(uint32_t index, const auto& add);

  const StepRules& rules_;
  const Domain& domain_;
  size_t letter_bytes_;
  const BlockSet* blocks_ = nullptr;
  size_t parity_ = 0;
  const std::vector<bool>* open_ = nullptr;
  Bytes visible_, ghost_;
};

}  // namespace halo
