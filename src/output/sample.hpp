// Checks windows of a saved step against the reference, reading only the parts of the saves that they need.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "output/saved_run.hpp"
#include "reference/window.hpp"

namespace halo {

struct SampleOrder {
  std::optional<uint64_t> from_step;  ///< by default the latest state before, or the first
  std::optional<uint64_t> to_step;    ///< by default the last saved
  size_t windows = 4;
  std::vector<Vec3> centres;        ///< if none, places where regions met are drawn
  uint64_t seed = 1;                ///< of that draw
  std::optional<double> side;       ///< of a window; by default 12 radii
  std::optional<double> margin;     ///< by default all that influence can cross
  size_t threads = 1;               ///< each takes one window at a time
  uint64_t memory_bytes = 1 << 30;  ///< for all threads
};

struct SampledWindow {
  uint64_t from_step = 0, to_step = 0;
  SampleWindow window;
  bool full_margin = true;
  size_t regions = 0;  ///< that had a part of the window at `to_step`
  WindowResult result;
};

/// Recomputes with `rules`, a build of the run's model. Calls `report` for each window, and `progress` with
/// the step that the windows have reached on average, one call at a time. Throws BadInput.
void check_sample(SavedRun& run, const ModelPtr& rules, const SampleOrder& order,
                  const std::function<void(const SampledWindow&)>& report,
                  const std::function<void(uint64_t step, uint64_t last_step)>& progress);

}  // namespace halo
