// The range is cut into strips that fit in a core's cache. A strip is passed through once, plane by plane,
// with each sweep one plane behind the last, so that only the final values go to main memory. Each strip
// repeats a little of its neighbours' work, and needs nothing from them.
#include "solver/smoother.hpp"

#include <cmath>

namespace halo {
namespace {

constexpr int32_t cells_per_plane = 6144, fewest_rows_to_smooth = 24;

/// Some planes of a strip, with a ghost cell on each side. A plane takes the place of the one `depth` before.
/// In each row, the cell at low[0] starts a cache line.
struct Ring {
  double* origin = nullptr;
  Voxel low{};
  ptrdiff_t row = 0, plane = 0;
  int32_t depth = 0;

  double* at(Voxel cell) const {
    return origin + (cell[2] - low[2] + 1) % depth * plane + (cell[1] - low[1] + 1) * row +
           (cell[0] - low[0]);
  }
};

template <bool varying>
class Strip {
 public:
  Strip(const SmoothingJob& job, const VoxelRange& strip, Array<double>& scratch) : job_(job) {
    for (int done = 0; done <= sweeps_per_level; ++done)
      ranges_[done] = job.levels.fine.around(strip, sweeps_per_level - done);
    const VoxelRange& widest = ranges_[0];
    const Voxel low{ranges_[1].low[0], widest.low[1], widest.low[2]};
    width_ = ranges_[1].high[0] - low[0];
    const auto row = static_cast<ptrdiff_t>(round_up(width_, line_doubles)) + line_doubles;
    const ptrdiff_t plane = row * (widest.high[1] - widest.low[1] + 2);
    scratch.resize(std::max<size_t>(scratch.size(), (5 * sweeps_per_level + 4) * plane + 4 * row), 0);
    double* next = scratch.data() + to_line(scratch.data());
    for (size_t side = 0; side < 2; ++side) {
      std::copy_n(job.constants.along_x(LevelConstants::link, low[0])[side], width_, next);
      links_[side] = std::exchange(next, next + row);
    }
    const auto ring = [&](int32_t depth) {
      return Ring{std::exchange(next, next + depth * plane), low, row, plane, depth};
    };
    for (Ring& corrections : corrections_) corrections = ring(3);
    inverses_ = ring(sweeps_per_level);
    residuals_ = ring(sweeps_per_level);
    if (job.coarse == nullptr) return;

    const VoxelRange sources = job.levels.sources(widest);
    next_source_ = sources.low[2];
    source_rows_ = {sources.low[1], sources.high[1]};
    stretched_ = ring(3);
    stretched_.low[2] = sources.low[2];
    stretched_rows_ = next;
    for (int32_t x = widest.low[0]; x < widest.high[0]; ++x) {
      const AxisCell& cell = job.constants.cell(0, x);
      const int32_t parent = job.levels.parent(0, x);
      along_x_.push_back(
          {parent - sources.low[0], parent + cell.side - sources.low[0], cell.own, cell.other});
    }
    first_source_ = sources.low[0];
  }

  void run() {
    for (int32_t front = ranges_[0].low[2]; front < ranges_.back().high[2] + sweeps_per_level; ++front) {
      if (has_plane(0, front)) interpolate(front);
      if (has_plane(1, front - 1)) fetch(front - 1);
      for (int sweep = 1; sweep <= sweeps_per_level; ++sweep) {
        if (has_plane(sweep, front - sweep)) relax(sweep, front - sweep);
      }
    }
  }

 private:
  struct Blend {
    int32_t parent, neighbour;
    double own, other;
  };

  bool has_plane(int done, int32_t z) const { return z >= ranges_[done].low[2] && z < ranges_[done].high[2]; }

  VoxelRange plane_of(int done, int32_t z) const {
    VoxelRange plane = ranges_[done];
    plane.low[2] = z;
    plane.high[2] = z + 1;
    return plane;
  }

  static void blend(const AxisCell& cell, const double* parent, const double* neighbour, size_t width,
                    double* to) {
    const double own = cell.own, other = cell.other;
    along_row(width, [&](auto at) { at.set(to, own * at(parent) + other * at(neighbour)); });
  }

  /// Interpolates a coarse plane along x and y.
  void stretch(int32_t z) {
    const size_t width = along_x_.size();
    const auto row = [&](int32_t y) { return stretched_rows_ + (y - source_rows_[0]) * width; };
    for (int32_t y = source_rows_[0]; y < source_rows_[1]; ++y) {
      const double* from = job_.coarse->at({first_source_, y, z});
      double* to = row(y);
      for (const Blend& cell : along_x_)
        *to++ = cell.own * from[cell.parent] + cell.other * from[cell.neighbour];
    }
    for_each_row(plane_of(0, z), [&](Voxel first, size_t) {
      const AxisCell& cell = job_.constants.cell(1, first[1]);
      const int32_t parent = job_.levels.parent(1, first[1]);
      blend(cell, row(parent), row(parent + cell.side), width, stretched_.at(first));
    });
  }

  void interpolate(int32_t z) {
    // Whole rows, from the line before the first cell.
    const Voxel first{ranges_[1].low[0] - int32_t{line_doubles}, ranges_[0].low[1], z};
    const size_t cells = corrections_[0].row * (ranges_[0].high[1] - first[1]) + line_doubles;
    double* to = corrections_[0].at(first);
    if (job_.coarse == nullptr) return static_cast<void>(std::fill_n(to, cells, 0.0));
    const AxisCell& cell = job_.constants.cell(2, z);
    const int32_t parent = job_.levels.parent(2, z);
    while (next_source_ <= parent + std::max(cell.side, 0)) stretch(next_source_++);
    blend(cell, stretched_.at({first[0], first[1], parent}),
          stretched_.at({first[0], first[1], parent + cell.side}), cells, to);
  }

  /// Brings a plane's equations into the rings.
  void fetch(int32_t z) {
    const VoxelRange plane = plane_of(1, z);
    const double background_loss = job_.levels.level.background_loss;
    double *inverses = inverses_.at(plane.low), *residuals = residuals_.at(plane.low);
    for_each_row(plane, [&](Voxel first, size_t width) {
      const RowStencil<varying> stencil(job_.constants, job_.equations, job_.tile, first);
      const double* loss = job_.equations.loss[job_.tile].at(first);
      const double* residual = job_.equations.residual[job_.tile].at(first);
      double* const inverse = std::exchange(inverses, inverses + inverses_.row);
      double* const copy = std::exchange(residuals, residuals + inverses_.row);
      std::fill_n(inverse + width / line_doubles * line_doubles, line_doubles, 0.0);
      along_row(width, [&](auto at) {
        const auto diffusive_loss = stencil.diffusive_loss(at), diagonal = at(loss) + diffusive_loss;
        const auto is_strong_sink = at(loss) > strong_sink_ratio * (background_loss + diffusive_loss);
        at.set(inverse, where(diagonal > 0, where(is_strong_sink, -1, 1) / diagonal, 0));
        at.set(copy, at(residual));
      });
    });
  }

  /// Every sweep takes rows as wide as the first needs, in whole vectors. What that adds is never used.
  void relax(int sweep, int32_t z) {
    const Voxel first{ranges_[1].low[0], ranges_[sweep].low[1], z};
    const Ring& last = corrections_[sweep - 1];
    const double *own = last.at(first), *below = last.at({first[0], first[1], z - 1});
    const double *above = last.at({first[0], first[1], z + 1}), *inverses = inverses_.at(first);
    double* const residuals = residuals_.at(first);
    const bool is_last = sweep == sweeps_per_level;
    double* const next = is_last ? residuals : corrections_[sweep].at(first);
    const double weight = job_.levels.level.weights[sweep - 1];
    const size_t width = varying ? width_ : round_up(width_, line_doubles);
    ptrdiff_t start = 0;
    for (int32_t y = first[1]; y < ranges_[sweep].high[1]; ++y, start += last.row) {
      RowStencil<varying> stencil(job_.constants, job_.equations, job_.tile, {first[0], y, z});
      stencil.use_links(links_);
      const RowAndNeighbours rows{own + start, own + start - last.row, own + start + last.row, below + start,
                                  above + start};
      const double *residual = residuals + start, *inverse = inverses + start;
      double* const to = next + start;
      along_row(width, [&](auto at) {
        const auto balanced = at(inverse) * (at(residual) + stencil.inflow(at, rows));
        const auto relaxed = at(rows.own) + weight * (balanced - at(rows.own));
        at.set(to, where(at(inverse) > 0, relaxed, where(at(inverse) < 0, -balanced, 0)));
      });
      if (is_last) store_row(to + (ranges_[sweep].low[0] - first[0]), y, z);
    }
  }

  void store_row(const double* from, int32_t y, int32_t z) {
    const VoxelRange& strip = ranges_.back();
    double* const to = job_.correction.at({strip.low[0], y, z});
    const size_t width = strip.high[0] - strip.low[0];
    for (size_t i = 0; i < width; ++i) to[i] = shortened(from[i]);
  }

  const SmoothingJob& job_;
  std::array<VoxelRange, sweeps_per_level + 1> ranges_;  ///< this and the next: by the number of sweeps done
  std::array<Ring, sweeps_per_level> corrections_;
  Ring inverses_;  ///< of the diagonal; negated in a strong sink, which spares the sweeps an array
  Ring residuals_;
  size_t width_ = 0;  ///< of the first sweep
  std::array<const double*, 2> links_{};
  Ring stretched_;  ///< coarse planes with fine cells along x and y
  double* stretched_rows_ = nullptr;
  std::vector<Blend> along_x_;
  std::array<int32_t, 2> source_rows_{};
  int32_t first_source_ = 0, next_source_ = 0;  ///< along x, and along z
};

/// Into how many strips the range is cut along each axis, so that the threads are done soonest.
Voxel cuts_for(const VoxelRange& range, size_t most_threads) {
  const auto length = [&](size_t axis) { return range.high[axis] - range.low[axis]; };
  const auto threads =
      static_cast<int32_t>(std::clamp<size_t>(range.count() / Processors::least_task_cells, 1, most_threads));
  const int32_t rows = std::max(fewest_rows_to_smooth, cells_per_plane / length(0));
  const int32_t fewest = (length(1) + rows - 1) / rows;
  Voxel best{};
  double least_cells = INFINITY;
  for (int32_t along_y = fewest; along_y < fewest + threads; ++along_y) {
    const int32_t turns = (along_y + threads - 1) / threads;
    const int32_t along_z = std::min(turns * threads / along_y, length(2));
    const double cells = turns * (1.0 * length(1) / along_y + sweeps_per_level) *
                         (1.0 * length(2) / along_z + sweeps_per_level);
    if (cells < least_cells) least_cells = cells, best = {1, along_y, along_z};
  }
  return best;
}

}  // namespace

void smooth(const SmoothingJob& job, const Processors& processors, std::vector<Array<double>>& scratch) {
  const VoxelRange& range = job.range;
  if (range.count() == 0) return;
  const auto length = [&](size_t axis) { return range.high[axis] - range.low[axis]; };
  const Voxel cuts = cuts_for(range, processors.workers.threads());
  processors.workers.for_each_in_shares(
      static_cast<size_t>(cuts[1]) * cuts[2], [&](size_t task, size_t thread) {
        const std::array<int64_t, 3> place{0, int64_t(task) % cuts[1], int64_t(task) / cuts[1]};
        VoxelRange strip;
        for (size_t axis = 0; axis < 3; ++axis) {
          strip.low[axis] = range.low[axis] + static_cast<int32_t>(length(axis) * place[axis] / cuts[axis]);
          strip.high[axis] =
              range.low[axis] + static_cast<int32_t>(length(axis) * (place[axis] + 1) / cuts[axis]);
        }
        if (strip.count() == 0) return;
        with_constant(job.equations.varying, [&](auto varying) {
          Strip<varying()> pipeline(job, strip, scratch[thread]);
          detail::with_simd(processors.simd, [&] { pipeline.run(); });
        });
      });
}

}  // namespace halo
