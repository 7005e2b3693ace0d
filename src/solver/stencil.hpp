// The equations of one multigrid level on one tile, and their arithmetic along a row.
//
// For a cell: diagonal * its value - inflow from the cells next to it = the right side.
#pragma once

#include <array>

#include "grid/row_arithmetic.hpp"
#include "numerics/multigrid_levels.hpp"
#include "solver/voxel_array.hpp"

namespace halo {

/// The arrays that define a level's equations. All cover the same ranges.
struct LevelArrays {
  bool varying = false;
  TileArrays residual;                 ///< the right side
  TileArrays loss;                     ///< the part of the diagonal that is not diffusion
  std::array<TileArrays, 6> openness;  ///< of each face, as a factor on diffusion; none unless `varying`

  enum class Part : uint8_t { residual, loss, openness };

  template <class Visit>
  void for_each(Visit visit, Part last = Part::openness) {
    visit(residual);
    if (last >= Part::loss) visit(loss);
    for (TileArrays& face : openness) {
      if (varying && last == Part::openness) visit(face);
    }
  }
};

/// A level's constants for the cells of a range. Those along x are in columns, for vector code.
class LevelConstants {
 public:
  enum Column : uint8_t { link, wall, inflow };

  LevelConstants(const Level& level, const Mesh& mesh, const VoxelRange& range) : low_(range.low) {
    for (size_t axis = 0; axis < 3; ++axis) {
      for (int32_t i = range.low[axis]; i < range.high[axis]; ++i)
        cells_[axis].push_back(level.axes[axis][mesh.wrap(axis, i)]);
    }
    for (const AxisCell& cell : cells_[0]) {
      for (size_t side = 0; side < 2; ++side) {
        columns_[link][side].push_back(cell.link[side]);
        columns_[wall][side].push_back(cell.wall[side]);
        columns_[inflow][side].push_back(cell.inflow[side]);
      }
    }
  }

  const AxisCell& cell(size_t axis, int32_t index) const { return cells_[axis][index - low_[axis]]; }
  std::array<const double*, 2> along_x(Column column, int32_t first) const {
    return {columns_[column][0].data() + (first - low_[0]), columns_[column][1].data() + (first - low_[0])};
  }

 private:
  Voxel low_;
  std::array<std::vector<AxisCell>, 3> cells_;
  std::array<std::array<std::vector<double>, 2>, 3> columns_;
};

/// A row of values, and the four rows next to it.
struct RowAndNeighbours {
  const double *own, *y_low, *y_high, *z_low, *z_high;

  static RowAndNeighbours in(const VoxelArray& array, Voxel first) {
    const double* own = array.at(first);
    return {own, own - array.stride(1), own + array.stride(1), own - array.stride(2), own + array.stride(2)};
  }
};

/// Each function is for the cells `at` one place of along_row.
template <bool varying>
class RowStencil {
 public:
  RowStencil(const LevelConstants& constants, const LevelArrays& arrays, size_t tile, Voxel first)
      : link_(constants.along_x(LevelConstants::link, first[0])),
        wall_(constants.along_x(LevelConstants::wall, first[0])),
        inflow_(constants.along_x(LevelConstants::inflow, first[0])),
        y_(constants.cell(1, first[1])),
        z_(constants.cell(2, first[2])) {
    if constexpr (varying) {
      for (size_t face = 0; face < 6; ++face) openness_[face] = arrays.openness[face][tile].at(first);
    }
  }

  /// Takes the links along x from a copy, which may be aligned and padded.
  void use_links(std::array<const double*, 2> links) { link_ = links; }

  auto diffusive_loss(auto at) const {
    return over_faces(at, at(link_[0]) + at(wall_[0]), at(link_[1]) + at(wall_[1]), y_.link[0] + y_.wall[0],
                      y_.link[1] + y_.wall[1], z_.link[0] + z_.wall[0], z_.link[1] + z_.wall[1]);
  }
  auto inflow(auto at, const RowAndNeighbours& rows) const {
    return over_faces(at, at(link_[0]) * at(rows.own - 1), at(link_[1]) * at(rows.own + 1),
                      y_.link[0] * at(rows.y_low), y_.link[1] * at(rows.y_high), z_.link[0] * at(rows.z_low),
                      z_.link[1] * at(rows.z_high));
  }
  /// The left side of the cell's equation.
  auto apply(auto at, const auto& loss, const RowAndNeighbours& rows) const {
    return (loss + diffusive_loss(at)) * at(rows.own) - inflow(at, rows);
  }
  auto loss_to_walls(auto at) const {
    return over_faces(at, at(wall_[0]), at(wall_[1]), y_.wall[0], y_.wall[1], z_.wall[0], z_.wall[1]);
  }
  auto gain_from_walls(auto at) const {
    return over_faces(at, at(inflow_[0]), at(inflow_[1]), y_.inflow[0], y_.inflow[1], z_.inflow[0],
                      z_.inflow[1]);
  }
  /// The rates of exchange with the next cells, at 2 * axis + side.
  std::array<double, 6> links(size_t i) const {
    std::array links{link_[0][i], link_[1][i], y_.link[0], y_.link[1], z_.link[0], z_.link[1]};
    for (size_t face = 0; face < 6 && varying; ++face) links[face] *= openness_[face][i];
    return links;
  }

 private:
  auto over_faces(auto at, const auto& x0, const auto& x1, const auto& y0, const auto& y1, const auto& z0,
                  const auto& z1) const {
    if constexpr (varying) {
      const auto& open = openness_;
      return (x0 * at(open[0]) + x1 * at(open[1])) +
             ((y0 * at(open[2]) + y1 * at(open[3])) + (z0 * at(open[4]) + z1 * at(open[5])));
    } else {
      return (x0 + x1) + ((y0 + y1) + (z0 + z1));
    }
  }

  std::array<const double*, 2> link_, wall_, inflow_;
  AxisCell y_, z_;
  std::array<const double*, 6> openness_{};
};

/// Calls work(std::true_type or std::false_type).
template <class Work>
void with_constant(bool value, const Work& work) {
  value ? work(std::true_type{}) : work(std::false_type{});
}

}  // namespace halo
