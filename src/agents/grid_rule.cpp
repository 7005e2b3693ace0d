#include "agents/grid_rule.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <stdexcept>

#include "agents/model_call.hpp"
#include "agents/thrown.hpp"
#include "base/error.hpp"

namespace halo {
namespace {

constexpr int most_voxels_on_axis = 1 << 20;
constexpr double most_sub_steps = 1e5;
constexpr double largest_deposit = 1e250;

void require(bool condition, const GridSettings& grid, std::string_view advice) {
  if (!condition) throw BadInput(fmt::format("grid '{}': {}", grid.name, advice));
}

void check_settings(const World& world, const GridSettings& grid) {
  const auto usable = [](double value) { return std::isfinite(value) && value >= 0; };
  require(usable(grid.diffusion), grid, "diffusion must be finite and not negative");
  require(usable(grid.decay), grid, "decay must be finite and not negative");
  require(usable(grid.time_step) && grid.time_step > 0, grid, "time_step must be finite and positive");
  require(std::isfinite(grid.wall_value), grid, "wall_value must be finite");
  require(grid.sub_steps >= 0 && grid.sub_steps <= most_sub_steps, grid,
          fmt::format("sub_steps must be from 1 to {}, or 0 to have them chosen", most_sub_steps));
  for (size_t axis = 0; axis < 3; ++axis) {
    require(grid.voxels[axis] >= 1 && grid.voxels[axis] <= most_voxels_on_axis, grid,
            fmt::format("voxels must be from 1 to {} on each axis", most_voxels_on_axis));
    if (world.size[axis] == 0) {
      require(grid.voxels[axis] == 1, grid, "voxels must be 1 on the axis where the world is flat");
    } else {
      require(grid.walls[axis] != GridWall::periodic || world.walls[axis] == Wall::periodic, grid,
              "its walls can be periodic only on an axis where the world's are");
    }
  }
}

/// The largest share of its value that a voxel loses by diffusion in unit time.
double fastest_loss(const GridSettings& grid, const GridRule& rule) {
  double loss = 0;
  for (size_t axis = 0; axis < 3; ++axis) {
    if (rule.spacing[axis] == 0) continue;
    const bool single = rule.voxels[axis] == 1;
    const int faces = rule.walls[axis] == GridWall::fixed ? (single ? 4 : 3) : (single ? 0 : 2);
    loss += faces * grid.diffusion / (rule.spacing[axis] * rule.spacing[axis]);
  }
  return loss;
}

int choose_sub_steps(const GridSettings& grid, const GridRule& rule) {
  // Diffusion may take its share only of what decay leaves, or the shortest waves would outlast the longest.
  const auto to_take = [&](double share) {
    return std::max(1.0, std::ceil((grid.decay + fastest_loss(grid, rule) / share) * grid.time_step));
  };
  // A model's own number may come nearer to the limit, as long as those waves still fade.
  const double needed = to_take(grid.sub_steps == 0 ? GridRule::most_taken : 0.95);
  const std::string_view remedies = "use fewer voxels, or lower diffusion, decay or time_step";
  require(needed <= most_sub_steps, grid,
          fmt::format("it is unstable with fewer than {:g} sub-steps; {}", needed, remedies));
  require(grid.sub_steps == 0 || grid.sub_steps >= needed, grid,
          fmt::format("it is unstable with sub_steps = {}; set at least {}, or 0 to have them chosen, or {}",
                      grid.sub_steps, needed, remedies));
  return grid.sub_steps == 0 ? static_cast<int>(needed) : grid.sub_steps;
}

double evaluate(const GridSettings& grid, const std::function<double(Vec3)>& function, std::string_view name,
                Vec3 at) {
  if (!function) return 0;
  std::string problem = "is NaN or infinite";
  try {
    const ModelCall call(grid, 0, at);
    const double value = function(at);
    check_float_mode();
    if (std::isfinite(value)) return value;
  } catch (...) {
    problem = fmt::format("threw: {}", thrown_text());
  }
  throw ModelFailure(
      fmt::format("grid '{}': {}({:g}, {:g}, {:g}) {}", grid.name, name, at.x, at.y, at.z, problem));
}

}  // namespace

GridRule grid_rule(const World& world, uint32_t grid) {
  const GridSettings& settings = world.grids.at(grid);
  check_settings(world, settings);
  GridRule rule;
  for (size_t axis = 0; axis < 3; ++axis) {
    rule.voxels[axis] = settings.voxels[axis];
    rule.spacing[axis] = world.size[axis] / settings.voxels[axis];
    rule.walls[axis] = world.size[axis] == 0 ? GridWall::no_flux : settings.walls[axis];
  }
  rule.wall_value = settings.wall_value;
  rule.sub_steps = choose_sub_steps(settings, rule);
  rule.sub_step_time = settings.time_step / rule.sub_steps;
  rule.share = 1.0 / rule.sub_steps;
  rule.kept = 1 - settings.decay * rule.sub_step_time;
  for (size_t axis = 0; axis < 3; ++axis) {
    const double spacing = rule.spacing[axis];
    if (spacing != 0) rule.coupling[axis] = settings.diffusion * rule.sub_step_time / (spacing * spacing);
  }
  return rule;
}

bool belongs_to_substance(const World& world, uint32_t grid) {
  return std::ranges::any_of(world.substances, [&](const detail::SubstanceSpec& substance) {
    return substance.handle.index == grid || substance.handle.mean == grid;
  });
}

double initial_value(const GridSettings& settings, const GridRule& rule, Voxel voxel) {
  return evaluate(settings, settings.initial, "initial", rule.centre(voxel));
}

double source_value(const GridSettings& settings, const GridRule& rule, Voxel voxel) {
  return rule.sub_step_time * evaluate(settings, settings.source, "source", rule.centre(voxel));
}

void check_deposit(double amount, double uptake) {
  if (!(std::abs(amount) <= largest_deposit)) {
    throw std::out_of_range(fmt::format("secrete needs an amount within +-1e250, not {:g}", amount));
  }
  if (!(uptake >= 0 && uptake <= largest_deposit)) {
    throw std::out_of_range(fmt::format("take_up needs a rate from 0 to 1e250, not {:g}", uptake));
  }
}

}  // namespace halo
