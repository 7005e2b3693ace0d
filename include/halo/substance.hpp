// Substances such as oxygen: they diffuse at any speed, and agents produce and consume them at rates that
// act throughout a step. docs/substances.md is the guide.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "halo/fields.hpp"
#include "halo/geometry.hpp"
#include "halo/walls.hpp"

namespace halo {

struct FaceCondition {
  Face face = Face::x_low;
  GridWall wall = GridWall::no_flux;
  double value = 0;  ///< the concentration on it, if it is fixed
};

/// The functions are given a voxel's centre. No concentration, rate or factor may be negative.
struct SubstanceSettings {
  std::string name;
  PerAxis<int> voxels = 1;
  double diffusion = 0;  ///< length squared over time
  double decay = 0;      ///< over time
  double time_step = 1;  ///< the time that passes in one step of the model
  int every = 1;         ///< it advances once in so many steps, by the time of them all
  // Off, since it leaves out how the substance changes in time. Turn it on if that settles much faster than
  // cells change: the spheroid then solves once in sixty steps, where PhysiCell solves ten times in each.
  // What the switch alone gains was not measured. See journal/spheroid.md and journal/substances.md.
  bool steady = false;  ///< each advance goes all the way to the steady state for the present rates
  int sub_steps = 0;    ///< of an advance; 0 to have them chosen
  /// No voxel is farther from the exact answer of a sub-step than this share of the largest value.
  double tolerance = 0.01;
  PerAxis<GridWall> walls = GridWall::no_flux;
  double wall_value = 0;                ///< the concentration on a fixed wall
  std::vector<FaceCondition> faces;     ///< exceptions to `walls` and `wall_value`
  std::function<double(Vec3)> initial;  ///< the first concentration; 0 if not given
  std::function<double(Vec3)> source;   ///< concentration added over time
  /// The concentration at which a voxel is held, as in a vessel, or nothing for an ordinary voxel.
  /// World::hold changes it in time.
  std::function<std::optional<double>(Vec3)> fixed;
  std::function<double(Vec3)> relative_diffusion;  ///< multiplies `diffusion`
  // Off, since it adds a grid to the state, and needs `longest_move`. Turn it on if agents must know how much
  // they took: mass then balances to 4.4e-16. Its cost in time was not measured. See journal/substances.md.
  bool metered = false;  ///< agents may use a Meter
};

/// Names a substance. World::substance makes one.
struct Substance {
  uint32_t index = detail::unlisted;  ///< among the grids
  uint32_t mean = detail::unlisted;   ///< the grid of its means over the last advance, if it is metered
  uint32_t every = 1;
  double advance_time = 0;

  /// Whether the rates that agents set in this step count. `step` is `self.step()`.
  bool advances_in(uint64_t step) const { return every == 1 || step % every == 0; }
};

/// A reaction in every voxel. List a substance twice if two units of it take part, and on both sides if it is
/// a catalyst.
struct Reaction {
  std::string name;
  std::vector<Substance> reactants, products;
  /// Its speed, in concentration over time, is this times the product of the reactants' concentrations.
  double rate = 0;
  /// In place of `rate`: the speed, from the reactants' concentrations in the order listed.
  std::function<double(std::span<const double>)> law;
};

/// A field in which an agent remembers one exchange with a substance until the next step, when its outcome
/// is known. Only the engine reads or writes the members.
struct Meter {
  Vec3 place;
  double clearance = 0, saturation = 0;
  uint64_t due = 0;    ///< the step in which to read it; 0 if there is nothing to read
  uint64_t owner = 0;  ///< the low half of the agent's id, so that a child's copy reads as nothing
  HALO_PRIVATE(place, clearance, saturation, due, owner)
};

namespace detail {

struct SubstanceSpec {
  SubstanceSettings settings;
  Substance handle;
};

/// About the clearance with which an agent would match a voxel's diffusion, decay and store together.
inline double own_clearance(const SubstanceSettings& settings, Vec3 world_size) {
  double volume = 1, rate = settings.decay + 1 / (settings.time_step * settings.every);
  for (size_t axis = 0; axis < 3; ++axis) {
    const double side = world_size[axis] / settings.voxels[axis];
    if (side != 0) volume *= side, rate += 2 * settings.diffusion / (side * side);
  }
  return volume * rate;
}

}  // namespace detail
}  // namespace halo
