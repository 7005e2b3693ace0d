#include "numerics/multigrid_levels.hpp"

#include <algorithm>
#include <cmath>

namespace halo {
namespace {

/// The roots of the fourth Chebyshev polynomial.
constexpr std::array<double, sweeps_per_level> roots{0.9238795325112867, 0.3826834323650898,
                                                     -0.3826834323650898, -0.9238795325112867};
/// Sweeps damp the eigenvalues of the Jacobi matrix from here up. Lower ones are left to coarser levels.
constexpr double lowest_smoothed = 0.25;
/// If all eigenvalues are this near to 1, the sweeps alone leave a thousandth of the error.
constexpr double narrow_spread = 0.3;
/// An axis is coarsened if its coupling is at least this share of the strongest.
constexpr double strong_share = 0.4;

/// One axis of a level. Widths are in voxels.
struct Axis {
  int32_t voxels = 1, scale = 1;
  std::array<FaceRule, 2> faces;

  int32_t cells() const { return (voxels + scale - 1) / scale; }
  double width(int32_t cell) const { return std::min(scale, voxels - cell * scale); }
  double centre(int32_t cell) const { return cell * scale + width(cell) / 2; }

  /// The next cell on the lower side (0) or the upper (1), or -1 if there is none.
  int32_t next_to(int32_t cell, size_t side) const {
    const int32_t next = side == 0 ? cell - 1 : cell + 1;
    if (next >= 0 && next < cells()) return next;
    return faces[side].wall == GridWall::periodic && cells() > 1 ? (next + cells()) % cells() : -1;
  }
};

std::vector<AxisCell> couple(const Axis& axis, double coupling) {
  std::vector<AxisCell> cells(axis.cells());
  for (int32_t i = 0; i < axis.cells(); ++i) {
    const double width = axis.width(i);
    for (size_t side = 0; side < 2; ++side) {
      if (const int32_t next = axis.next_to(i, side); next >= 0) {
        cells[i].link[side] = coupling / (width * ((width + axis.width(next)) / 2));
      } else if (axis.faces[side].wall == GridWall::fixed) {
        cells[i].wall[side] = coupling / (width * (width / 2));
        cells[i].inflow[side] = cells[i].wall[side] * axis.faces[side].value;
      }
    }
  }
  return cells;
}

/// Corrections are linear between the centres of coarse cells, 0 on a fixed wall, and level at any other.
void interpolate(const Axis& fine, const Axis& coarse, std::vector<AxisCell>& cells) {
  for (int32_t i = 0; i < fine.cells(); ++i) {
    AxisCell& cell = cells[i];
    const int32_t parent = i / (coarse.scale / fine.scale);
    const double offset = fine.centre(i) - coarse.centre(parent);
    const size_t side = offset < 0 ? 0 : 1;
    cell.residual_share = cell.share = fine.width(i) / coarse.width(parent);
    if (offset == 0) continue;
    if (const int32_t next = coarse.next_to(parent, side); next >= 0) {
      cell.side = side == 0 ? -1 : 1;
      cell.other = std::abs(offset) / ((coarse.width(parent) + coarse.width(next)) / 2);
      cell.own = 1 - cell.other;
    } else if (coarse.faces[side].wall == GridWall::fixed) {
      cell.own = 1 - std::abs(offset) / (coarse.width(parent) / 2);
      cell.residual_share = cell.share * cell.own;
    }
  }
}

/// No eigenvalue of the level's Jacobi matrix is farther from 1.
double spread_of(const Level& level, double least_loss) {
  double links = 0;
  for (const std::vector<AxisCell>& axis : level.axes) {
    double most = 0;
    for (const AxisCell& cell : axis) most = std::max(most, cell.link[0] + cell.link[1]);
    links += most;
  }
  return links == 0 ? 0 : links / (least_loss + links);
}

}  // namespace

std::vector<Level> multigrid_levels(Voxel voxels, Vec3 coupling, const FaceRules& faces, double least_loss) {
  std::array<Axis, 3> axes;
  for (size_t a = 0; a < 3; ++a) axes[a] = {voxels[a], 1, faces[a]};
  for (std::vector<Level> levels;;) {
    Level& level = levels.emplace_back();
    Vec3 strength;
    for (size_t a = 0; a < 3; ++a) {
      level.cells[a] = axes[a].cells();
      level.axes[a] = couple(axes[a], coupling[a]);
      if (level.cells[a] > 1) strength[a] = coupling[a] / axes[a].scale / axes[a].scale;
    }
    const double spread = spread_of(level, least_loss);
    const double low = std::max(1 - spread, lowest_smoothed), high = 1 + spread;
    for (int sweep = 0; sweep < sweeps_per_level; ++sweep)
      level.weights[sweep] = 1 / ((high + low) / 2 + (high - low) / 2 * roots[sweep]);
    if (spread <= narrow_spread) return levels;

    for (size_t a = 0; a < 3; ++a) {
      const Axis fine = axes[a];
      if (level.cells[a] > 1 && strength[a] >= strong_share * std::max({strength.x, strength.y, strength.z}))
        level.ratio[a] = 2;
      axes[a].scale *= level.ratio[a];
      interpolate(fine, axes[a], level.axes[a]);
    }
  }
}

}  // namespace halo
