// The range is cut into strips that fit in a core's cache. A strip is passed through once, plane by plane,
// with each sweep one plane behind the last, so that only the final values go to main memory. Each strip
// repeats a little of its neighbours' work, and needs nothing from them.
#include "solver/smoother.hpp"

namespace halo {
namespace {

constexpr int32_t cells_per_plane = 6144, fewest_rows = 24;

/// Some planes of a strip, with a ghost cell on each side. A plane takes the place of the one `depth` before.
struct Ring {
  double* origin = nullptr;
  Voxel low{};
  ptrdiff_t row = 0, plane = 0;
  int32_t depth = 0;

  double* at(Voxel cell) const {
    return origin + (cell[2] - low[2] + 1) % depth * plane + (cell[1] - low[1] + 1) * row +
           (cell[0] - low[0] + 1);
  }
};

template <bool varying>
class Strip {
 public:
  Strip(const SmoothingJob& job, const VoxelRange& strip, Array<double>& scratch) : job_(job) {
    for (int done = 0; done <= sweeps_per_level; ++done)
      ranges_[done] = job.levels.fine.around(strip, sweeps_per_level - done);
    const VoxelRange& widest = ranges_[0];
    const ptrdiff_t row = widest.high[0] - widest.low[0] + 2,
                    plane = row * (widest.high[1] - widest.low[1] + 2);
    scratch.resize(std::max<size_t>(scratch.size(), (4 * sweeps_per_level + 4) * plane + row), 0);
    double* next = scratch.data();
    const auto ring = [&](int32_t depth) {
      return Ring{std::exchange(next, next + depth * plane), widest.low, row, plane, depth};
    };
    for (Ring& corrections : corrections_) corrections = ring(3);
    inverses_ = ring(sweeps_per_level);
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
      if (has_plane(1, front - 1)) invert(front - 1);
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
    HALO_INDEPENDENT
    for (size_t i = 0; i < width; ++i) to[i] = own * parent[i] + other * neighbour[i];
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
    const Voxel first = plane_of(0, z).low;
    const size_t cells = corrections_[0].row * (ranges_[0].high[1] - first[1]);
    double* to = corrections_[0].at(first);
    if (job_.coarse == nullptr) return static_cast<void>(std::fill_n(to, cells, 0.0));
    const AxisCell& cell = job_.constants.cell(2, z);
    const int32_t parent = job_.levels.parent(2, z);
    while (next_source_ <= parent + std::max(cell.side, 0)) stretch(next_source_++);
    blend(cell, stretched_.at({first[0], first[1], parent}),
          stretched_.at({first[0], first[1], parent + cell.side}), cells, to);
  }

  void invert(int32_t z) {
    const VoxelRange plane = plane_of(1, z);
    double* to = inverses_.at(plane.low);
    for_each_row(plane, [&](Voxel first, size_t width) {
      const RowStencil<varying> stencil(job_.constants, job_.equations, job_.tile, first);
      const double* loss = job_.equations.loss[job_.tile].at(first);
      double* const inverse = std::exchange(to, to + inverses_.row);
      HALO_INDEPENDENT
      for (size_t i = 0; i < width; ++i) {
        const double diagonal = stencil.diagonal(i, loss[i]);
        inverse[i] = diagonal > 0 ? 1 / diagonal : 0;
      }
    });
  }

  void relax(int sweep, int32_t z) {
    const VoxelRange plane = plane_of(sweep, z);
    const auto [x, y, unused] = plane.low;
    const Ring& last = corrections_[sweep - 1];
    const double *own = last.at(plane.low), *below = last.at({x, y, z - 1}), *above = last.at({x, y, z + 1});
    const double* inverses = inverses_.at(plane.low);
    const bool is_last = sweep == sweeps_per_level;
    double* next = is_last ? job_.correction.at(plane.low) : corrections_[sweep].at(plane.low);
    const ptrdiff_t row = last.row, next_row = is_last ? job_.correction.stride(1) : row;
    const double weight = job_.levels.level.weights[sweep - 1];
    ptrdiff_t at = 0;
    for_each_row(plane, [&](Voxel first, size_t width) {
      const RowStencil<varying> stencil(job_.constants, job_.equations, job_.tile, first);
      const RowAndNeighbours rows{own + at, own + at - row, own + at + row, below + at, above + at};
      const double *residual = job_.equations.residual[job_.tile].at(first), *inverse = inverses + at;
      double* const to = next;
      HALO_INDEPENDENT
      for (size_t i = 0; i < width; ++i) {
        const double balanced = inverse[i] * (residual[i] + stencil.inflow(i, rows));
        const double relaxed = rows.own[i] + weight * (balanced - rows.own[i]);
        to[i] = inverse[i] == 0 ? 0 : relaxed;
      }
      at += row;
      next += next_row;
    });
  }

  const SmoothingJob& job_;
  std::array<VoxelRange, sweeps_per_level + 1> ranges_;  ///< this and the next: by the number of sweeps done
  std::array<Ring, sweeps_per_level> corrections_;
  Ring inverses_;   ///< of the diagonal
  Ring stretched_;  ///< coarse planes with fine cells along x and y
  double* stretched_rows_ = nullptr;
  std::vector<Blend> along_x_;
  std::array<int32_t, 2> source_rows_{};
  int32_t first_source_ = 0, next_source_ = 0;  ///< along x, and along z
};

}  // namespace

void smooth(const SmoothingJob& job, const Processors& processors, std::vector<Array<double>>& scratch) {
  const VoxelRange& range = job.range;
  if (range.count() == 0) return;
  const auto length = [&](size_t axis) { return range.high[axis] - range.low[axis]; };
  const int32_t rows = std::max(fewest_rows, cells_per_plane / length(0));
  Voxel cuts{1, (length(1) + rows - 1) / rows, 1};
  const size_t threads = std::min(processors.workers.threads(), range.count() / Processors::least_task_cells);
  while (static_cast<size_t>(cuts[1]) * cuts[2] < threads)
    ++cuts[length(1) / cuts[1] > length(2) / cuts[2] ? 1 : 2];

  processors.workers.for_each(static_cast<size_t>(cuts[1]) * cuts[2], [&](size_t task, size_t thread) {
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
