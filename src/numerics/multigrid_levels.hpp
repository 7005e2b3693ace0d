// The levels of a substance's multigrid solver, as tables of constants. Level 0 is the substance's own grid.
// Each further level joins pairs of cells along some axes; with an odd count, the last cell stays alone.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <vector>

#include "agents/grid_rule.hpp"

namespace halo {

/// The Jacobi sweeps on each level in one cycle.
inline constexpr int sweeps_per_level = 4;

/// Cuts a number to 21 significant bits, which are the upper half of its bytes. Corrections and coarse
/// equations are kept so, which halves the solver's traffic. The next cycle makes up for what is lost.
inline double shortened(double value) {
  return std::bit_cast<double>(std::bit_cast<uint64_t>(value) & 0xffffffff00000000);
}

/// A voxel is a *strong sink* if its rate of loss is more than this many times what diffusion, decay and the
/// sub-step would give it alone. Sweeps set a strong sink to its balanced value, without their weight. A
/// weight would leave a part of the voxel's error, which its loss magnifies until it hides all other errors.
inline constexpr double strong_sink_ratio = 1024;

/// The constants of one index along one axis. Arrays of two are for the lower face and the upper.
struct AxisCell {
  std::array<double, 2> link{};    ///< the rate of exchange with the next cell; 0 at a wall
  std::array<double, 2> wall{};    ///< the rate of exchange with a fixed wall; 0 elsewhere
  std::array<double, 2> inflow{};  ///< `wall` times the wall's concentration
  double share = 1;                ///< of its parent's width
  /// A correction is `own` times the parent's, plus `other` times that of the cell `side` from the parent.
  double own = 1, other = 0;
  int side = 0;
  double residual_share = 1;  ///< `share`, less what a fixed wall would absorb
};

struct Level {
  Voxel cells{};
  Voxel ratio{1, 1, 1};  ///< 2 on the axes along which the next level joins cells
  std::array<std::vector<AxisCell>, 3> axes;
  std::array<double, sweeps_per_level> weights{};  ///< of the sweeps
  /// The rate of loss of a voxel that has no agents. It is infinite on coarse levels, so that they have no
  /// strong sinks.
  double background_loss = INFINITY;
};

/// A wall of a substance. Periodic ones come in pairs.
struct FaceRule {
  GridWall wall = GridWall::no_flux;
  double value = 0;
};
using FaceRules = std::array<std::array<FaceRule, 2>, 3>;

/// `coupling` is diffusion / spacing^2 on each axis. `least_loss` is a rate of loss that every voxel has
/// beside diffusion: levels end where it outweighs diffusion, or else with a single cell.
std::vector<Level> multigrid_levels(Voxel voxels, Vec3 coupling, const FaceRules& faces, double least_loss);

}  // namespace halo
