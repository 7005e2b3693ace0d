// Oxygen, in mmHg, that comes from the world's walls, and what it does to a kind with a `body` and a `death`.
#pragma once

#include <limits>
#include <stdexcept>

#include "halo/cell/cell_line.hpp"
#include "halo/cell/responses.hpp"

namespace halo::cell {

struct Oxygen {
  double diffusion = 1e5;
  double decay = 0.1;
  double at_walls = 38;
  double voxel = 20;
  double uptake = 10, dead_uptake = 1;  ///< in cell volumes a minute

  // Two equal levels make a sharp threshold.
  double cycle_stops = 5, cycle_saturates = 38;
  double necrosis_starts = 5, necrosis_saturates = 2.5;
  /// A rate. If it is infinite, a cell dies as soon as necrosis starts; the paper's slower model has 1.0 /
  /// 360.
  double fastest_necrosis = std::numeric_limits<double>::infinity();

  // Set by setup.
  Substance substance;
  double thickness = 1;  ///< a flat world stands for a slab of one voxel

  /// Call it after setting world.size and world.walls. A periodic wall supplies none. Oxygen settles within a
  /// minute, so it is kept at the steady state, which is worked out again in one step of `every`. A step
  /// lasts `minutes`.
  void setup(World& world, double minutes, int every) {
    if (!(cycle_stops <= cycle_saturates))
      throw std::invalid_argument("Oxygen's cycle_stops may not be above its cycle_saturates");
    if (!(necrosis_saturates <= necrosis_starts))
      throw std::invalid_argument("Oxygen's necrosis_saturates may not be above its necrosis_starts");
    if (!(voxel > 0)) throw std::invalid_argument("Oxygen's voxel must be above 0");
    const auto voxels = [&](size_t axis) {
      return std::max(1, static_cast<int>(std::lround(world.size[axis] / voxel)));
    };
    thickness = 1;
    PerAxis<GridWall> walls = GridWall::fixed;
    bool is_supplied = false;
    for (size_t axis = 0; axis < 3; ++axis) {
      if (world.size[axis] == 0) {
        thickness *= voxel;
      } else if (world.walls[axis] == Wall::periodic) {
        walls[axis] = GridWall::periodic;
      } else {
        is_supplied = true;
      }
    }
    if (!is_supplied)
      throw std::invalid_argument(
          "Oxygen comes from the world's walls: give it a side whose walls are not periodic");
    substance = world.substance({.name = "oxygen",
                                 .voxels = {voxels(0), voxels(1), voxels(2)},
                                 .diffusion = diffusion,
                                 .decay = decay,
                                 .time_step = minutes,
                                 .every = every,
                                 .steady = true,
                                 .walls = walls,
                                 .wall_value = at_walls,
                                 .initial = [level = at_walls](Vec3) { return level; }});
  }

  /// Call it in every step.
  template <class Kind>
  void breathe(Agent<Kind>& self) const {
    if (!substance.advances_in(self.step_for_pacing())) return;
    self.consume(substance, (is_alive(self->death) ? uptake : dead_uptake) * self->body.volume() / thickness);
  }

  template <class Kind>
  Cues cues(const Agent<Kind>& self) const {
    const double level = self.concentration(substance);
    const double starved = ramp(-level, -necrosis_starts, -necrosis_saturates);
    return {.cycle_entry = ramp(level, cycle_stops, cycle_saturates),
            .necrosis = starved > 0 ? starved * fastest_necrosis : 0};
  }
};

}  // namespace halo::cell
