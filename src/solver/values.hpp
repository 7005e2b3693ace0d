// What the rules in one node's region read of the grids that the solver steps. Nothing here changes, so any
// thread may use it, for as long as it likes.
#pragma once

#include <memory>
#include <vector>

#include "numerics/substance_rule.hpp"
#include "solver/barrier_reading.hpp"
#include "solver/partition.hpp"
#include "solver/striped_deposits.hpp"

namespace halo {

class Values {
 public:
  bool has(uint32_t grid) const { return grids_[grid].arrays != nullptr; }

  /// For a position in the node's region. On a grid of means, it is the value of the position's voxel, and
  /// the position may be one move outside.
  double concentration(uint32_t grid, const Vec3& position) const;
  Vec3 gradient(uint32_t grid, const Vec3& position) const;
  /// Adds a rule's deposit to its thread's table. Throws std::out_of_range if a rule may not make it.
  void note(uint32_t grid, const Vec3& position, double amount, double uptake, StripedDeposits& table) const;

  /// The voxels whose centres are in the node's region, which may differ a little from the one that these
  /// values were made for, if the solver has not acted since.
  /// They are cut into parts, which have no values yet, so that a save need hold only a few at a time.
  std::vector<GridPart> parts_in(const Box& region) const;
  Bytes chunk_of(GridPart part, const Box& region) const;

 private:
  friend class Solver;

  struct Entry {
    std::shared_ptr<const Partition> partition;
    SharedArrays arrays;  ///< null for a grid that the solver does not step
    const SubstanceRule* substance = nullptr;
    bool means = false;
    SharedArrays relative;  ///< the substance's `relative_diffusion`, if it has that

    size_t tile_near(Voxel voxel) const;
    std::optional<StandIns> stand_ins_at(size_t tile, Voxel voxel) const;
  };

  double mean_at(const Entry& entry, const Vec3& position) const;

  ModelPtr model_;
  std::shared_ptr<const std::vector<SubstanceRule>> substances_;
  std::vector<Entry> grids_;
};

}  // namespace halo
