// One multigrid cycle, a cell at a time, as docs/solver.md defines it.
#pragma once

#include <array>
#include <vector>

#include "numerics/multigrid_levels.hpp"

namespace halo {

/// A number for each cell of a level. Indices wrap round, since a cell beyond a wall only ever counts 0
/// times.
struct Cells {
  Voxel count{};
  std::vector<double> values;

  Cells() = default;
  explicit Cells(Voxel cells, double value = 0) : count(cells), values(all().count(), value) {}

  VoxelRange all() const { return {{}, count}; }
  double& operator[](Voxel cell) { return values[slot(cell)]; }
  double operator[](Voxel cell) const { return values[slot(cell)]; }

 private:
  size_t slot(Voxel cell) const {
    for (size_t axis = 0; axis < 3; ++axis) {
      if (cell[axis] < 0 || cell[axis] >= count[axis]) cell[axis] = (cell[axis] + count[axis]) % count[axis];
    }
    return cell[0] + size_t{1} * count[0] * (cell[1] + size_t{1} * count[1] * cell[2]);
  }
};

/// The next cell along an axis, on the lower side (0) or the upper (1).
inline Voxel across(Voxel cell, size_t axis, size_t side) {
  cell[axis] += side == 0 ? -1 : 1;
  return cell;
}

/// The left side of a level's equations.
struct PlainOperator {
  const Level* level = nullptr;
  Cells loss;
  std::array<std::array<Cells, 2>, 3> openness;  ///< of each cell's faces: 1 for plain diffusion

  /// The sum of term(constants, side, the cell across the face) over a cell's faces, each times its openness.
  template <class Term>
  double over_faces(Voxel cell, Term term) const {
    const auto along = [&](size_t axis) {
      const AxisCell& constants = level->axes[axis][cell[axis]];
      return term(constants, 0, across(cell, axis, 0)) * openness[axis][0][cell] +
             term(constants, 1, across(cell, axis, 1)) * openness[axis][1][cell];
    };
    return along(0) + (along(1) + along(2));
  }

  double diffusive_loss(Voxel cell) const;
  double diagonal(Voxel cell) const { return loss[cell] + diffusive_loss(cell); }
  bool is_strong_sink(Voxel cell) const {
    return loss[cell] > strong_sink_ratio * (level->background_loss + diffusive_loss(cell));
  }
  double inflow(const Cells& values, Voxel cell) const;
  double apply(const Cells& values, Voxel cell) const {
    return diagonal(cell) * values[cell] - inflow(values, cell);
  }
};

/// An approximate solution of `equations` for the right side `residual`. `level` is theirs, in `levels`.
Cells plain_cycle(const std::vector<Level>& levels, size_t level, const PlainOperator& equations,
                  const Cells& residual);

}  // namespace halo
