// A small world with one substance, and its equations solved directly.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <numeric>

#include "base/error.hpp"
#include "unit/solver/nodes.hpp"

namespace halo::dishes {

/// A world whose voxels have sides of 1.
struct Dish {
  Voxel voxels;
  SubstanceSettings settings;
  std::vector<AgentDeposit> agents;

  ModelPtr model() const {
    World world{.size = {1.0 * voxels[0], 1.0 * voxels[1], 1.0 * voxels[2]}};
    SubstanceSettings own = settings;
    own.name = std::string("drug");
    own.voxels = {voxels[0], voxels[1], voxels[2]};
    own.sub_steps = 1;
    world.substance(own);
    return std::make_shared<const Model>(Model{.world = world, .domain = Domain(world)});
  }
  size_t count() const { return VoxelRange{{}, voxels}.count(); }
  size_t index(Vec3 at) const {
    return static_cast<size_t>(at.x) +
           voxels[0] * (static_cast<size_t>(at.y) + voxels[1] * static_cast<size_t>(at.z));
  }
  void for_each_centre(const std::function<void(Vec3)>& visit) const {
    for_each_voxel({{}, voxels}, [&](Voxel at) { visit({at[0] + 0.5, at[1] + 0.5, at[2] + 0.5}); });
  }

  /// The solver's values on four nodes. The first step must also have the reference's bits.
  std::vector<double> after(int steps) const {
    const ModelPtr made = model();
    Nodes nodes(made, halved(made->domain, 2));
    nodes.generate();
    nodes.step(agents);
    PlainGrids plain(*made);
    plain.step(0, agents);
    EXPECT_EQ(nodes.digest(), plain.digest());
    for (int step = 1; step < steps; ++step) nodes.step(agents);
    std::vector<double> values(count());
    nodes.for_each_value(0, [&](Vec3 at, double value) { values[index(at)] = value; });
    return values;
  }
};

/// One step by Gaussian elimination. It keeps each voxel's loss apart from its links, and so never subtracts.
inline std::vector<double> eliminated(const Dish& dish) {
  const SubstanceSettings& settings = dish.settings;
  const size_t count = dish.count(),
               band = (dish.voxels[2] == 1 ? 1 : dish.voxels[1]) * size_t{1} * dish.voxels[0];
  std::vector links(count, std::vector<double>(band + 1));  // from each voxel to those after it
  std::vector<double> loss(count), gain(count), values(count);
  const auto relative = [&](Vec3 at) {
    return settings.relative_diffusion ? settings.relative_diffusion(at) : 1;
  };
  const auto fixed = [&](Vec3 at) { return settings.fixed ? settings.fixed(at) : std::nullopt; };
  for (const AgentDeposit& agent : dish.agents) {
    gain[dish.index(agent.position)] += agent.amount;
    loss[dish.index(agent.position)] += agent.uptake;
  }
  dish.for_each_centre([&](Vec3 at) {
    const size_t own = dish.index(at);
    const auto draw_towards = [&](double rate, double value) {
      loss[own] += rate, gain[own] += rate * value;
    };
    if (const std::optional<double> held = fixed(at)) {
      loss[own] = 1, gain[own] = *held;
      return;
    }
    draw_towards(settings.steady ? 1e-100 : 1 / settings.time_step,
                 settings.initial ? settings.initial(at) : 0);
    draw_towards(settings.decay, 0);
    if (settings.source) gain[own] += settings.source(at);
    for (size_t face = 0; face < 6; ++face) {
      const size_t axis = face / 2;
      Vec3 next = at;
      next[axis] += face % 2 == 0 ? -1 : 1;
      if (next[axis] < 0 || next[axis] > dish.voxels[axis]) {
        FaceCondition wall{static_cast<Face>(face), settings.walls[axis], settings.wall_value};
        if (!settings.faces.empty() && settings.faces[0].face == wall.face) wall = settings.faces[0];
        if (wall.wall == GridWall::fixed) draw_towards(2 * settings.diffusion * relative(at), wall.value);
        continue;
      }
      const double link = settings.diffusion * 2 / (1 / relative(at) + 1 / relative(next));
      if (const std::optional<double> held = fixed(next)) {
        draw_towards(link, *held);
      } else if (face % 2 == 1) {
        links[own][dish.index(next) - own] = link;
      }
    }
  });
  std::vector<double> pivots = loss;
  for (size_t own = 0; own < count; ++own) {
    pivots[own] = std::accumulate(links[own].begin(), links[own].end(), loss[own]);
    for (size_t near = 1; near <= band; ++near) {
      if (links[own][near] == 0) continue;
      const double share = links[own][near] / pivots[own];
      loss[own + near] += share * loss[own];
      gain[own + near] += share * gain[own];
      for (size_t far = near + 1; far <= band; ++far)
        links[own + near][far - near] += share * links[own][far];
    }
  }
  for (size_t own = count; own-- > 0;) {
    for (size_t near = 1; near <= band && own + near < count; ++near)
      gain[own] += links[own][near] * values[own + near];
    values[own] = gain[own] / pivots[own];
  }
  return values;
}

}  // namespace halo::dishes
