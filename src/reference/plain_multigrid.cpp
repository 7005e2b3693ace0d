#include "reference/plain_multigrid.hpp"

namespace halo {
namespace {

/// Joins pairs of cells along y, then z, then x. weight(axis, index) is a cell's share in its parent.
template <class Weight>
Cells coarsened(const Level& level, Cells fine, Weight weight) {
  for (const size_t axis : {1, 2, 0}) {
    if (level.ratio[axis] == 1) continue;
    Voxel count = fine.count;
    count[axis] = (count[axis] + 1) / 2;
    Cells coarse(count);
    for_each_voxel(fine.all(), [&](Voxel cell) {
      Voxel parent = cell;
      parent[axis] /= 2;
      coarse[parent] += weight(axis, cell[axis]) * fine[cell];
    });
    fine = std::move(coarse);
  }
  for (double& value : fine.values) value = shortened(value);
  return fine;
}

PlainOperator coarsened(const PlainOperator& fine, const Level& next) {
  const Level& level = *fine.level;
  const auto share = [&](size_t axis, int32_t index) { return level.axes[axis][index].share; };
  PlainOperator coarse{&next, coarsened(level, fine.loss, share)};
  for (size_t normal = 0; normal < 3; ++normal) {
    for (size_t side = 0; side < 2; ++side) {
      const auto on_face = [&](size_t axis, int32_t index) {
        if (axis != normal) return share(axis, index);
        return (side == 0 ? index % 2 == 0 : index % 2 == 1 || index + 1 == level.cells[axis]) ? 1.0 : 0.0;
      };
      coarse.openness[normal][side] = coarsened(level, fine.openness[normal][side], on_face);
    }
  }
  return coarse;
}

/// Interpolates along x, then y, then z.
Cells refined(const Level& level, Cells coarse) {
  for (size_t axis = 0; axis < 3; ++axis) {
    Voxel count = coarse.count;
    count[axis] = level.cells[axis];
    Cells fine(count);
    for_each_voxel(fine.all(), [&](Voxel cell) {
      const AxisCell& constants = level.axes[axis][cell[axis]];
      Voxel parent = cell;
      parent[axis] /= level.ratio[axis];
      Voxel other = parent;
      other[axis] += constants.side;
      fine[cell] = constants.own * coarse[parent] + constants.other * coarse[other];
    });
    coarse = std::move(fine);
  }
  return coarse;
}

}  // namespace

double PlainOperator::diffusive_loss(Voxel cell) const {
  return over_faces(cell, [](const AxisCell& constants, size_t side, Voxel) {
    return constants.link[side] + constants.wall[side];
  });
}

double PlainOperator::inflow(const Cells& values, Voxel cell) const {
  return over_faces(cell, [&](const AxisCell& constants, size_t side, Voxel next) {
    return constants.link[side] * values[next];
  });
}

Cells plain_cycle(const std::vector<Level>& levels, size_t level, const PlainOperator& equations,
                  const Cells& residual) {
  const Level& own = levels[level];
  Cells correction(own.cells);
  if (level + 1 < levels.size()) {
    const Cells coarse_residual = coarsened(
        own, residual, [&](size_t axis, int32_t index) { return own.axes[axis][index].residual_share; });
    correction = refined(
        own, plain_cycle(levels, level + 1, coarsened(equations, levels[level + 1]), coarse_residual));
  }
  Cells inverse(own.cells), is_strong_sink(own.cells);
  for_each_voxel(inverse.all(), [&](Voxel cell) {
    const double diagonal = equations.diagonal(cell);
    inverse[cell] = diagonal > 0 ? 1 / diagonal : 0;
    is_strong_sink[cell] = equations.is_strong_sink(cell) ? 1 : 0;
  });
  for (const double weight : own.weights) {
    const Cells last = correction;
    for_each_voxel(last.all(), [&](Voxel cell) {
      const double balanced = inverse[cell] * (residual[cell] + equations.inflow(last, cell));
      const double relaxed = last[cell] + weight * (balanced - last[cell]);
      correction[cell] = inverse[cell] == 0 ? 0 : is_strong_sink[cell] != 0 ? balanced : relaxed;
    });
  }
  for (double& value : correction.values) value = shortened(value);
  return correction;
}

}  // namespace halo
