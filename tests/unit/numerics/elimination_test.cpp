// The incomplete elimination must give what the whole one does, which solver/tolerance_test.cpp checks.
#include "numerics/elimination.hpp"

#include "unit/solver/dish.hpp"

namespace halo::dishes {
namespace {

/// Walls, lumps and sinks, with rates that may be 10^100 apart.
std::vector<VoxelEquation> faint_equations(Random& dice, const Dish& dish) {
  const double decades = std::array{3.0, 15.0, 30.0, 100.0}[dice.pick(4)];
  const auto faint = [&] { return std::pow(10, -dice.uniform(0, decades)); };
  const Vec3 size{1.0 * dish.voxels[0], 1.0 * dish.voxels[1], 1.0 * dish.voxels[2]};
  const auto somewhere = [&] {
    return Vec3{dice.uniform(0, size.x), dice.uniform(0, size.y), dice.uniform(0, size.z)};
  };
  std::vector<double> relative(dish.count(), 1);
  for (auto layers = dice.pick(4); layers > 0; --layers) {
    const auto shape = dice.pick(5);
    const double factor = faint(), radius = dice.uniform(1, 9);
    const Vec3 centre = somewhere();
    dish.for_each_centre([&](Vec3 at) {
      if (std::array{int(at.x) == int(centre.x), std::abs(length(at - centre) - radius) < 0.9,
                     int(at.x) % 5 == 3 || int(at.y) % 4 == 2, dice.chance(0.6), true}[shape])
        relative[dish.index(at)] = shape == 4 ? faint() : factor;
    });
  }
  std::vector<VoxelEquation> equations(dish.count(), {.removal = dice.chance(0.5) ? 0 : faint()});
  dish.for_each_centre([&](Vec3 at) {
    for (size_t axis = 0; axis < 3; ++axis) {
      Vec3 next = at;
      if ((next[axis] += 1) > size[axis]) continue;
      equations[dish.index(at)].links[axis] =
          2 / (1 / relative[dish.index(at)] + 1 / relative[dish.index(next)]);
    }
  });
  for (auto agents = 1 + dice.pick(3); agents > 0; --agents) {
    equations[dish.index(somewhere())].gain += faint();
    equations[dish.index(somewhere())].removal += dice.chance(0.7) ? faint() : 1e9;
  }
  return equations;
}

TEST(IncompleteElimination, HasEachValueRightHoweverMuchTheRatesDiffer) {
  for (uint64_t seed = 0; seed < (std::getenv("HALO_LONG") != nullptr ? 3000 : 30); ++seed) {
    Random dice({seed, 0}, 0);
    const Dish dish{std::array{Voxel{14, 13, 12}, Voxel{60, 50, 1}, Voxel{500, 2, 2}}[seed % 3]};
    const ModelPtr model = dish.model();
    const SubstanceRule rule = substance_rules(model->world)[0];
    const std::vector<VoxelEquation> equations = faint_equations(dice, dish);
    const std::vector<double> truth = solve_by_elimination(rule, 0, equations),
                              values = solve_by_elimination(rule, 0, equations, 0);
    const double least = 1e-30 * std::ranges::max(truth);
    for (size_t i = 0; i < truth.size(); ++i)
      ASSERT_NEAR(values[i], truth[i], 1e-9 * truth[i] + least) << "seed " << seed;
  }
}

}  // namespace
}  // namespace halo::dishes
