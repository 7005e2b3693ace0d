#include "solver/multigrid.hpp"

namespace halo {
namespace {

VoxelRange coarsened(VoxelRange range, Voxel ratio) {
  for (size_t axis = 0; axis < 3; ++axis) {
    range.low[axis] = (range.low[axis] + ratio[axis] - 1) / ratio[axis];
    range.high[axis] = (range.high[axis] + ratio[axis] - 1) / ratio[axis];
  }
  return range;
}

/// A coarse cell's two children along one axis, and their weights. A lone child counts again, 0 times.
struct Children {
  int32_t first, second;
  double of_first, of_second;
};

/// Sets the cells of `range` to weighted sums of their children: along y, then z, then x.
/// weight(axis, index) is a fine cell's.
template <class Weight>
void coarsen_array(const Level& level, const VoxelArray& fine, const VoxelRange& range, VoxelArray& coarse,
                   const Processors& processors, const Weight& weight) {
  if (range.count() == 0) return;
  std::array<std::vector<Children>, 3> children;
  for (size_t axis = 0; axis < 3; ++axis) {
    for (int32_t parent = range.low[axis]; parent < range.high[axis]; ++parent) {
      const int32_t first = parent * level.ratio[axis];
      const bool alone = level.ratio[axis] == 1 || first + 1 == level.cells[axis];
      children[axis].push_back(
          {first, alone ? first : first + 1, weight(axis, first), alone ? 0 : weight(axis, first + 1)});
    }
  }
  const int32_t low = children[0].front().first;
  const size_t fine_width = children[0].back().second + 1 - low;
  processors.for_each_slab(range, [&](const VoxelRange& slab, size_t) {
    std::vector<double> joined(fine_width);
    for_each_row(slab, [&](Voxel first, size_t) {
      const Children y = children[1][first[1] - range.low[1]], z = children[2][first[2] - range.low[2]];
      const double *a = fine.at({low, y.first, z.first}), *b = fine.at({low, y.second, z.first});
      const double *c = fine.at({low, y.first, z.second}), *d = fine.at({low, y.second, z.second});
      double* const row = joined.data();
      along_row(fine_width, [&](auto at) {
        at.set(row, z.of_first * (y.of_first * at(a) + y.of_second * at(b)) +
                        z.of_second * (y.of_first * at(c) + y.of_second * at(d)));
      });
      double* to = coarse.at(first);
      for (const Children& x : children[0])
        *to++ = shortened(x.of_first * row[x.first - low] + x.of_second * row[x.second - low]);
    });
  });
}

}  // namespace

Multigrid::Multigrid(const World& world, const SubstanceRule& rule, const Layout& layout,
                     const Partition& partition, Processors processors, size_t gather_cells)
    : world_(world),
      rule_(rule),
      self_(partition.self),
      processors_(processors),
      gather_cells_(gather_cells),
      grids_(rule.levels.size()),
      scratch_(processors.workers.threads()) {
  for (size_t level = 0; level < grids_.size(); ++level)
    grids_[level].mesh = Mesh(rule.grid, rule.levels[level].cells);
  plan(layout, partition);
}

void Multigrid::plan(const Layout& layout, const Partition& partition) {
  changed_ = LevelArrays::Part::openness;
  Tiling tiles = partition.tiles, smoothed;
  Voxel scale{1, 1, 1};
  for (size_t level = 0; level < grids_.size(); ++level) {
    Grid& grid = grids_[level];
    const auto widened = [&](const Tiling& tiling, int32_t by) {
      return with_ranges(tiling, [&](const VoxelRange& range) { return grid.mesh.widened(range, by); });
    };
    if (level == 0) {
      smoothed = widened(tiles, 1);
    } else {
      const LevelPair finer = pair_at(level - 1);
      tiles =
          with_ranges(tiles, [&](const VoxelRange& range) { return coarsened(range, finer.level.ratio); });
      smoothed = with_ranges(smoothed, [&](const VoxelRange& range) {
        return finer.sources(finer.fine.widened(range, sweeps_per_level));
      });
      for (size_t axis = 0; axis < 3; ++axis) scale[axis] *= finer.level.ratio[axis];
      const Tiling makers = tiles;
      grid.coarsened = ranges_of(makers, self_);
      if (starts_stage(level)) {
        tiles = aligned_tiling(world_, rule_.handle.index, layout, scale, gather_cells_);
        fit(grid.outgoing, grid.mesh, makers);
        fit_arrays(grid.returned, grid.mesh, smoothed, self_);
        grid.up = Transfer(grid.mesh, tiles, smoothed, self_, false, Precision::shortened);
        smoothed = tiles;
      }
      grid.down = Transfer(grid.mesh, makers, widened(smoothed, sweeps_per_level - 1), self_,
                           !starts_stage(level), Precision::shortened);
      fit_arrays(grid.correction, grid.mesh, smoothed, self_);
    }
    grid.smoothed = ranges_of(smoothed, self_);
    fit(grid.equations, grid.mesh, widened(smoothed, sweeps_per_level - 1));
    grid.constants.clear();
    for (const VoxelRange& range : grid.smoothed)
      grid.constants.emplace_back(rule_.levels[level], grid.mesh, grid.mesh.widened(range, sweeps_per_level));
  }
}

LevelPair Multigrid::pair_at(size_t level) const {
  return {rule_.levels[level], grids_[level].mesh, grids_[std::min(level + 1, grids_.size() - 1)].mesh};
}

void Multigrid::fit(LevelArrays& arrays, const Mesh& mesh, const Tiling& tiling) const {
  arrays.varying = rule_.varying;
  arrays.for_each([&](TileArrays& one) { fit_arrays(one, mesh, tiling, self_); });
}

Task Multigrid::cycle(Mail& mail, TileArrays& correction) {
  for (size_t level = 1, received = 0; level < grids_.size(); ++level) {
    Grid& grid = grids_[level];
    LevelArrays& made = starts_stage(level) ? grid.outgoing : grid.equations;
    coarsen(level, made);
    made.for_each([&](const TileArrays& arrays) { grid.down.send(mail, arrays); }, changed_);
    if (!starts_stage(level) && level + 1 < grids_.size()) continue;
    co_yield next_round;
    while (received < level) {
      Grid& arriving = grids_[++received];
      arriving.equations.for_each([&](TileArrays& arrays) { arriving.down.receive(mail, arrays); }, changed_);
    }
  }
  changed_ = LevelArrays::Part::residual;
  for (size_t level = grids_.size() - 1; level > 0; --level) {
    Grid& grid = grids_[level];
    smooth_level(level, grid.correction);
    if (!starts_stage(level)) continue;
    grid.up.send(mail, grid.correction);
    co_yield next_round;
    grid.up.receive(mail, grid.returned);
  }
  smooth_level(0, correction);
}

void Multigrid::coarsen(size_t level, LevelArrays& coarse) const {
  const Level& finer = rule_.levels[level - 1];
  const LevelArrays& fine = grids_[level - 1].equations;
  const auto apply = [&](const TileArrays& from, TileArrays& to, const auto& weight) {
    for (size_t tile = 0; tile < from.size(); ++tile)
      coarsen_array(finer, from[tile], grids_[level].coarsened[tile], to[tile], processors_, weight);
  };
  const auto share = [&](size_t axis, int32_t index) { return finer.axes[axis][index].share; };
  apply(fine.residual, coarse.residual,
        [&](size_t axis, int32_t index) { return finer.axes[axis][index].residual_share; });
  if (changed_ >= LevelArrays::Part::loss) apply(fine.loss, coarse.loss, share);
  for (size_t face = 0; face < 6 && changed_ == LevelArrays::Part::openness; ++face) {
    // A coarse face is as open as the fine faces that it is made of.
    apply(fine.openness[face], coarse.openness[face], [&](size_t axis, int32_t index) {
      if (axis != face / 2 || finer.ratio[axis] == 1) return share(axis, index);
      const bool alone = index % 2 == 0 && index + 1 == finer.cells[axis];
      return alone || static_cast<size_t>(index % 2) == face % 2 ? 1.0 : 0.0;
    });
  }
}

void Multigrid::smooth_level(size_t level, TileArrays& correction) {
  const Grid& grid = grids_[level];
  for (size_t tile = 0; tile < grid.smoothed.size(); ++tile) {
    const VoxelArray* coarse = nullptr;
    if (level + 1 < grids_.size())
      coarse = &(starts_stage(level + 1) ? grids_[level + 1].returned : grids_[level + 1].correction)[tile];
    smooth({pair_at(level), grid.constants[tile], grid.equations, tile, coarse, grid.smoothed[tile],
            correction[tile]},
           processors_, scratch_);
  }
}

void Multigrid::clear_corrections() {
  scratch_ = std::vector<Array<double>>(scratch_.size());
  for (Grid& grid : grids_) {
    for (TileArrays* arrays : {&grid.correction, &grid.returned}) {
      for (VoxelArray& array : *arrays) array = VoxelArray(grid.mesh, array.range());
    }
  }
}

uint64_t Multigrid::memory_bytes() {
  uint64_t bytes = 0;
  const auto add = [&](const TileArrays& arrays) { bytes += memory_bytes_of(arrays); };
  for (Grid& grid : grids_) {
    grid.equations.for_each(add);
    grid.outgoing.for_each(add);
    add(grid.correction);
    add(grid.returned);
  }
  return bytes;
}

}  // namespace halo
