// Arditi and Ginzburg's predators, whose catch depends on the ratio of prey to predators. Both die out.
#include <halo/ode.hpp>

struct Patch {
  std::array<double, 2> numbers{1, 1};
  HALO_PRIVATE(numbers)
};

struct FoodChain {
  double days = 200;
  halo::Observable left;

  void parameters(halo::Parameters& p) { p.add("days", days, {0, 1e6}, "of a step"); }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    left = world.sum("left");
  }
  void populate(halo::Plot& plot) const { plot.add(Patch{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Patch> self) const {
    halo::integrate(self->numbers, days, [](const auto& numbers) {
      const auto [prey, predators] = numbers;
      const double eaten = prey * predators / (prey + predators);
      return std::array{0.3 * prey - eaten, 0.5 * eaten - 0.3 * predators};
    });
    self.observe(left, self->numbers[0] + self->numbers[1]);
  }
};

HALO_MODEL(FoodChain, Patch)
