// One node's voxels of the grids that are stepped with the blocks: an array for even states, and one for odd.
//
// Each block reads what it holds from one, and writes what it owns to the other. No lock is needed, since a
// block is never more than one step from any block that shares a voxel with it.
#pragma once

#include <array>
#include <vector>

#include "grid/deposit_table.hpp"
#include "grid/extent.hpp"

namespace halo {

/// Where the voxels of a range lie in a dense array, with x running fastest.
struct VoxelLayout {
  std::array<ptrdiff_t, 3> strides{};
  ptrdiff_t origin = 0;

  VoxelLayout() = default;
  explicit VoxelLayout(const VoxelRange& range) {
    const ptrdiff_t row = range.high[0] - range.low[0];
    strides = {1, row, row * (range.high[1] - range.low[1])};
    origin = -index(range.low);
  }
  ptrdiff_t index(Voxel voxel) const {
    return origin + voxel[0] + voxel[1] * strides[1] + voxel[2] * strides[2];
  }
};

struct VoxelSpan {
  double* values = nullptr;
  VoxelLayout layout;

  double& operator[](Voxel voxel) const { return values[layout.index(voxel)]; }
};

/// The grids that are stepped with the blocks. In the rest of this folder, a *slot* is a place in this list.
class LocalGrids {
 public:
  struct Grid {
    uint32_t index = 0;  ///< in the world
    GridRule rule;
  };
  static constexpr uint32_t no_slot = ~uint32_t{0};

  /// `world` must outlive this.
  explicit LocalGrids(const World& world);

  const World& world() const { return world_; }
  const std::vector<Grid>& all() const { return grids_; }
  uint32_t slot_of(uint32_t grid) const { return grid < slots_.size() ? slots_[grid] : no_slot; }
  /// Of a deposit from another node. Throws Corrupt if no agent could have made it.
  Vec3 centre_of(const VoxelDeposit& deposit) const;
  /// For each slot. The box must not be empty.
  std::vector<Extent> extents_of(const Box& box) const;

  /// Boxes farther apart than this, as Domain::near measures, neither hold nor deposit in each other's
  /// voxels.
  double reach() const { return reach_; }

 private:
  const World& world_;
  std::vector<Grid> grids_;
  std::vector<uint32_t> slots_;
  double reach_ = 0;
};

class VoxelStore {
 public:
  /// Has room for all that any part of `box` holds. Every value is unknown until it has been written.
  VoxelStore(const LocalGrids& grids, const Box& box);

  const Box& box() const { return box_; }
  uint64_t memory_bytes() const;

  /// A range may run past a periodic wall. Voxels for which there is no room are passed over.
  void read(uint32_t slot, uint64_t state, const VoxelRange& range, const VoxelSpan& to) const;
  void write(uint32_t slot, uint64_t state, const VoxelRange& range, const double* values,
             const VoxelLayout& layout);
  /// What was written as state 0 becomes state `state`.
  void renumber(uint64_t state);

  /// Appends the voxels of `state` that `owner` owns and `holder` holds. Both ends of a link work out which
  /// they are, so frames carry no addresses.
  void write_margin(std::span<const Extent> owner, std::span<const Extent> holder, uint64_t state,
                    Bytes& out) const;
  /// Takes exactly what write_margin appended, aligned to eight. Throws Corrupt.
  void read_margin(std::span<const Extent> owner, std::span<const Extent> holder, uint64_t state,
                   ByteView bytes);

 private:
  struct Grid {
    Extent extent;
    VoxelLayout layout;
    std::array<Array<double>, 2> values;
  };

  Box box_;
  std::vector<Grid> grids_;
};

}  // namespace halo
