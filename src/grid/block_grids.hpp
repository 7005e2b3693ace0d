// One block's share of a step of the local grids.
//
// A block diffuses the voxels whose centres it has. If a voxel lies wholly inside it, the block also has all
// the voxel's deposits, and applies them. Deposits in other voxels go to every block that holds the voxel,
// and each of those applies them to its own copy. So a state is the store together with those deposits.
#pragma once

#include <vector>

#include "agents/feedback.hpp"
#include "grid/deposit_table.hpp"
#include "grid/patch.hpp"

namespace halo {

/// What a block keeps of the grids between tasks.
struct BlockVoxels {
  struct Grid {
    Extent extent;
    VoxelRange inside;  ///< no position outside the box is in these
    std::optional<Array<double>> sources;
  };
  Box box;                       ///< that `grids` were worked out for
  std::vector<Grid> grids;       ///< by slot
  Array<VoxelDeposit> deposits;  ///< each voxel's totals, which the store lacks

  size_t owned_count() const;
  size_t memory_bytes() const;
};

/// A thread's scratch.
class BlockGrids {
 public:
  /// `grids` must outlive this.
  BlockGrids(const LocalGrids& grids, Simd simd);

  /// Sums the deposits that have come for a block.
  void take_deposits(std::span<const VoxelDeposit> parts, BlockVoxels& voxels);

  /// Gathers the values of `state` that `box`, which is not empty, holds. All below concerns that box.
  void enter(const Box& box, BlockVoxels& voxels, const VoxelStore& store, uint64_t state);

  double concentration(uint32_t grid, const Vec3& position) const {
    return patches_[grids_.slot_of(grid)].concentration(position);
  }
  Vec3 gradient(uint32_t grid, const Vec3& position) const {
    return patches_[grids_.slot_of(grid)].gradient(position);
  }
  /// Throws std::out_of_range unless the exact sums can hold it.
  void deposit(uint32_t grid, const Vec3& position, double amount, double uptake);

  /// Appends the owned voxels, as chunks.
  void capture(std::vector<Bytes>& chunks);
  /// Writes the owned voxels of the next state, and returns the deposits that other blocks must hear of.
  /// Throws ModelFailure.
  std::span<const VoxelDeposit> finish(const Moment& moment, VoxelStore& store);

 private:
  struct Waiting {
    uint32_t grid;
    Vec3 position;
    double amount, uptake;
  };
  static constexpr size_t most_waiting = 64;

  void add_waiting();
  void fit(const Box& box, BlockVoxels& voxels) const;
  void change(uint32_t slot, const Moment& moment, const VoxelSpan& values) const;

  const LocalGrids& grids_;
  Simd simd_;
  std::vector<GridPatch> patches_;
  std::vector<VoxelSpan> next_;
  BlockVoxels* voxels_ = nullptr;
  /// Deposits wait here, since one alone would spend most of its time on the latency of its divisions.
  Array<Waiting> waiting_;
  DepositTable deposits_;
  Array<VoxelDeposit> shared_;
};

}  // namespace halo
