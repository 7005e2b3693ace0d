#include "solver/sub_steps.hpp"

#include <atomic>
#include <cmath>
#include <thread>

#include "grid/explicit_step.hpp"

namespace halo {
namespace {

/// Of both arrays, in the layers that the front has in hand.
constexpr size_t cached_bytes = size_t{512} << 10;
constexpr int32_t most_sub_steps_in_a_pass = 8;
/// A strip is not made narrower for the sake of more threads.
constexpr int32_t fewest_rows = 4, fewest_columns = 64;

void deposit_in_row(const DepositRows& deposits, Voxel first, size_t width, double* values) {
  const double *amounts = deposits.amounts(first), *uptakes = deposits.uptakes(first);
  along_row(width, [&](auto at) { at.set(values, with_deposits(at(values), at(amounts), at(uptakes))); });
}

/// How far a task has come: it has done all fronts before this one.
class alignas(64) Progress {
 public:
  void set(int32_t front) { front_.store(front, std::memory_order_release); }

  /// Returns how far the task has come by then. Another thread must have begun it.
  int32_t wait_for(int32_t front) const {
    constexpr int looks_before_yield = 256;
    for (int look = 0;; look += look < looks_before_yield ? 1 : 0) {
      if (const int32_t reached = front_.load(std::memory_order_acquire); reached >= front) return reached;
      look < looks_before_yield ? __builtin_ia32_pause() : std::this_thread::yield();
    }
  }

 private:
  std::atomic<int32_t> front_ = INT32_MIN;
};

class Passes {
 public:
  struct Task {
    int32_t pass = 0, strip = 0;
  };

  Passes(const SubSteps& steps, int32_t threads)
      : steps_(steps),
        threads_(threads),
        widest_(range_of(0)),
        depth_(std::min(steps.count, most_sub_steps_in_a_pass)),
        passes_((steps.count + depth_ - 1) / depth_),
        along_(length(2) >= length(1) / 4 ? 2 : 1),
        across_(3 - along_) {
    choose_strips();
    progress_ = std::vector<Progress>(size_t{1} * passes_ * strips_);
  }

  /// Each comes after those that it follows, and as long after as may be, so that a thread seldom catches up
  /// with a slower one. A lone thread takes the strips in a row, which share rows in its cache.
  std::vector<Task> tasks() const {
    std::vector<Task> all;
    for (int32_t pass = 0; pass < passes_; ++pass) {
      for (int32_t strip = 0; strip < strips_; ++strip) all.push_back({pass, strip});
    }
    if (threads_ == 1) return all;
    std::ranges::stable_sort(all, {}, [&](Task task) { return task.strip + (reach() + 1) * task.pass; });
    return all;
  }

  void run(Task task) {
    const int32_t first = task.pass * depth_, count = std::min(depth_, steps_.count - first);
    std::array<VoxelRange, most_sub_steps_in_a_pass> ranges;
    for (int32_t lag = 0; lag < count; ++lag) {
      VoxelRange rows = widest_;
      rows.low[across_] += task.strip * strip_rows_ - lag;
      rows.high[across_] = rows.low[across_] + strip_rows_;
      rows.low[along_] = INT32_MIN, rows.high[along_] = INT32_MAX;
      ranges[lag] = intersection(rows, range_of(first + lag));
    }
    const int32_t end = widest_.high[along_] + depth_ - 1;
    for (int32_t front = widest_.low[along_], ready = front; front < end;) {
      const int32_t stop = std::min(front + fronts_at_once_, end);
      if (ready < stop) ready = wait_for_leaders(task, stop);
      for (; front < stop; ++front) {
        for (int32_t lag = 0; lag < count; ++lag) {
          VoxelRange rows = ranges[lag];
          rows.low[along_] = std::max(rows.low[along_], front - lag);
          rows.high[along_] = std::min(rows.high[along_], front - lag + 1);
          step_rows(first + lag, rows);
        }
      }
      progress_of(task).set(front == end ? INT32_MAX : front);
    }
  }

 private:
  int32_t length(size_t axis) const { return widest_.high[axis] - widest_.low[axis]; }
  VoxelRange range_of(int32_t sub_step) const {
    return steps_.shape.mesh.around(steps_.tile, steps_.count - 1 - sub_step);
  }
  Progress& progress_of(Task task) { return progress_[size_t{1} * task.pass * strips_ + task.strip]; }
  /// A strip reads what the last pass left in strips up to so many further on.
  int32_t reach() const { return 1 + (depth_ - 1) / strip_rows_; }

  void choose_strips() {
    const auto share_of = [](int32_t whole, int32_t parts) { return (whole + parts - 1) / parts; };
    const size_t layer_bytes = cached_bytes / 2 / (depth_ + 2);
    strip_rows_ = std::max(depth_, static_cast<int32_t>(layer_bytes / sizeof(double) / length(0)));
    // Passes run side by side, so only if they are few does each need several threads.
    if (const int32_t threads = share_of(threads_, passes_); threads > 1) {
      if (length(across_) / fewest_rows < std::min(threads, length(0) / fewest_columns)) {
        strip_rows_ =
            std::max(fewest_columns, static_cast<int32_t>(layer_bytes / sizeof(double) / length(across_)));
        across_ = 0;
      }
      const int32_t rows = length(across_) + depth_ - 1;
      const auto strips = static_cast<int32_t>(round_up(share_of(rows, strip_rows_), threads));
      strip_rows_ = std::max(share_of(rows, strips), across_ == 0 ? fewest_columns : fewest_rows);
    }
    strips_ = share_of(length(across_) + depth_ - 1, strip_rows_);
    const size_t front_cells = widest_.count() / length(along_) / strips_ * depth_ + 1;
    fronts_at_once_ = static_cast<int32_t>(1 + Processors::least_task_cells / front_cells);
  }

  /// Waits until the task may do all fronts before `front`, and returns before which it then may.
  int32_t wait_for_leaders(Task task, int32_t front) {
    int32_t ready = INT32_MAX;
    if (task.strip != 0) ready = progress_of({task.pass, task.strip - 1}).wait_for(front);
    if (task.pass == 0) return ready;
    const Task leader{task.pass - 1, std::min(task.strip + reach(), strips_ - 1)};
    return std::min(ready, progress_of(leader).wait_for(front + depth_) - depth_);
  }

  void step_rows(int32_t sub_step, const VoxelRange& rows) const {
    if (rows.count() == 0) return;
    const VoxelArray& from = sub_step == 0 ? steps_.start : *steps_.turns[(sub_step - 1) % 2];
    const GridRule rule = steps_.shape.rule;  // a copy that no store can alias
    VoxelArray& to = *steps_.turns[sub_step % 2];
    for_each_row(rows, [&](Voxel first, size_t width) {
      const double* const source = steps_.sources != nullptr ? steps_.sources->at(first) : nullptr;
      diffuse_row(rule, from.at(first), from.strides(), source, width, to.at(first));
      if (sub_step < steps_.with_deposits && steps_.deposits.has_any_in_row_of(first))
        deposit_in_row(steps_.deposits, first, width, to.at(first));
    });
    for (size_t axis = 0; axis < 3; ++axis) {
      if (steps_.shape.mesh.periodic[axis] || to.stride(axis) == 0) continue;
      if (rows.low[axis] == 0) mirror(to, rows, axis, 0);
      if (rows.high[axis] == steps_.shape.mesh.cells[axis]) mirror(to, rows, axis, 1);
    }
  }

  /// Sets the ghosts beyond the wall that the rows touch.
  void mirror(VoxelArray& array, VoxelRange rows, size_t axis, size_t side) const {
    rows.low[axis] = side == 0 ? 0 : rows.high[axis] - 1;
    rows.high[axis] = rows.low[axis] + 1;
    const ptrdiff_t outward = side == 0 ? -array.stride(axis) : array.stride(axis);
    const FaceRule face = steps_.shape.faces[axis][side];
    for_each_row(rows, [&](Voxel first, size_t width) {
      double* const within = array.at(first);
      if (width == 1) return static_cast<void>(within[outward] = beyond_wall(face, *within));
      for (size_t i = 0; i < width; ++i) (within + outward)[i] = beyond_wall(face, within[i]);
    });
  }

  const SubSteps& steps_;
  int32_t threads_;
  VoxelRange widest_;
  int32_t depth_, passes_;  ///< the last pass may have fewer sub-steps
  size_t along_, across_;   ///< the axis along which fronts move, and the one that is cut into strips
  int32_t strip_rows_ = 0, strips_ = 0;
  int32_t fronts_at_once_ = 0;  ///< between looks at other tasks
  std::vector<Progress> progress_;
};

}  // namespace

void take(const SubSteps& steps, const Processors& processors) {
  if (steps.tile.count() == 0) return;
  const size_t threads =
      std::clamp<size_t>(steps.tile.count() / Processors::least_task_cells, 1, processors.workers.threads());
  Passes passes(steps, static_cast<int32_t>(threads));
  const std::vector<Passes::Task> tasks = passes.tasks();
  std::atomic<size_t> next = 0;
  processors.workers.for_each(threads, [&](size_t, size_t) {
    for (size_t index = next++; index < tasks.size(); index = next++)
      detail::with_simd(processors.simd, [&] { passes.run(tasks[index]); });
  });
}

}  // namespace halo
