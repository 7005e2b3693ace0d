// One node's part in a multigrid cycle.
//
// The cycle smooths only on the way up, so the way down needs no neighbours, and the way up needs none
// either if each level comes with a margin. Levels are taken in stages of two. All of a stage is computed on
// the same tiles, and the next stage on fewer and fewer nodes, so a cycle takes one round down and one up for
// each stage after the first. Rounds in which a node has only itself to talk to cost it nothing.
#pragma once

#include "numerics/substance_rule.hpp"
#include "solver/partition.hpp"
#include "solver/smoother.hpp"

namespace halo {

class Multigrid {
 public:
  /// Round a tile: the finest equations are needed this far, and the correction is given one cell out.
  static constexpr int32_t margin = sweeps_per_level;

  /// Coarse levels are gathered on one node wherever that gives it at most `gather_cells` cells.
  Multigrid(const World& world, const SubstanceRule& rule, const Layout& layout, const Partition& partition,
            Processors processors, size_t gather_cells);

  /// For a new partition, on all nodes. Arrays that still fit are kept as they are.
  void plan(const Layout& layout, const Partition& partition);

  /// The caller sets these before a cycle. Coarse levels keep the first cycle's openness, and its loss until
  /// they are told that it has changed.
  void loss_has_changed() { changed_ = std::max(changed_, LevelArrays::Part::loss); }
  LevelArrays& finest() { return grids_[0].equations; }
  const LevelArrays& finest() const { return grids_[0].equations; }
  const LevelConstants& finest_constants(size_t tile) const { return grids_[0].constants[tile]; }

  Task cycle(Mail& mail, TileArrays& correction);
  /// Leaves zeros wherever a cycle has left a correction.
  void clear_corrections();
  uint64_t memory_bytes();

 private:
  /// One level.
  struct Grid {
    Mesh mesh;
    std::vector<VoxelRange> coarsened;  ///< the cells that our tiles of the finer level cover
    std::vector<VoxelRange> smoothed;   ///< where we need the correction
    std::vector<LevelConstants> constants;
    LevelArrays equations;
    TileArrays correction;
    Transfer down;  ///< brings the equations
    // Only at the start of a later stage. The arrays are for the tiles of the stage before.
    LevelArrays outgoing;
    TileArrays returned;
    Transfer up;  ///< returns the correction
  };

  static bool starts_stage(size_t level) { return level % 2 == 0; }
  LevelPair pair_at(size_t level) const;
  void fit(LevelArrays& arrays, const Mesh& mesh, const Tiling& tiling) const;
  void coarsen(size_t level, LevelArrays& coarse) const;
  void smooth_level(size_t level, TileArrays& correction);

  const World& world_;
  const SubstanceRule& rule_;
  NodeIndex self_;
  Processors processors_;
  size_t gather_cells_;
  std::vector<Grid> grids_;
  LevelArrays::Part changed_ = LevelArrays::Part::openness;  ///< since the last cycle, with those before it
  std::vector<Array<double>> scratch_;
};

}  // namespace halo
