// Cells that wander, feed and divide, with every kind of substance and grid at once. Nothing leaves the
// world, so food, waste and the cells' stores add up to a constant.
#include <halo/halo.hpp>

struct Cell {
  double store = 0, oxygen = 0;
  halo::Meter fed, drained;
  HALO_PRIVATE(store, oxygen, fed, drained)
};

struct Culture {
  int side = 24, every = 1;
  double binding = 0.02;
  enum class Mistake : uint8_t { none, negative, twice, unmetered } mistake = Mistake::none;
  halo::Substance food, waste, enzyme, oxygen;
  halo::Grid slow, fast;
  halo::Observable stored, lowest;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {4, 400}, "of the world along x and y");
    parameters.add("every", every, {1, 100}, "steps between advances of food, waste and enzyme");
    parameters.add("binding", binding, {0, 1000}, "how fast the enzyme turns food into waste");
    parameters.add("mistake", mistake, {"none", "negative", "twice", "unmetered"}, "that the rule makes");
  }

  void setup(halo::World& world) {
    world.size = {1.0 * side, 1.0 * side, 10};
    world.walls = {halo::Wall::periodic, halo::Wall::closed, halo::Wall::closed};
    world.longest_move = 2.5;
    const halo::PerAxis<int> voxels{side, side - 1, 9};
    const halo::PerAxis<halo::GridWall> walls{halo::GridWall::periodic, halo::GridWall::no_flux,
                                              halo::GridWall::no_flux};
    halo::SubstanceSettings common{.voxels = voxels, .every = every, .sub_steps = 2, .walls = walls};
    const auto add = [&](const char* name, double diffusion, double first, bool metered) {
      common.name = name;
      common.diffusion = diffusion;
      common.initial = [first](halo::Vec3 at) { return first * (1 + at.z / 10); };
      common.metered = metered;
      return world.substance(common);
    };
    food = add("food", 40, 2, true);
    waste = add("waste", 0.1, 0, true);
    enzyme = add("enzyme", 0, 1, false);
    world.reaction(
        {.name = "binding", .reactants = {food, enzyme}, .products = {waste, enzyme}, .rate = binding});
    oxygen = world.substance(
        {.name = "oxygen",
         .voxels = {side / 2, side / 2, 5},
         .diffusion = 100,
         .every = 3,
         .steady = true,
         .faces = {{halo::Face::z_low, halo::GridWall::fixed, 1}},
         .fixed = [](halo::Vec3 at) { return at.x < 2 && at.z > 8 ? std::optional(3.0) : std::nullopt; },
         .relative_diffusion = [](halo::Vec3 at) { return at.y < 9 ? 0.2 : 1; }});
    slow = world.grid({.name = "slow", .voxels = voxels, .diffusion = 0.1, .walls = walls});
    fast = world.grid({.name = "fast", .voxels = voxels, .diffusion = 3, .walls = walls});
    world.change_grid(halo::at_step(4), oxygen, {{}, {4, 4, 10}}, [](double, halo::Vec3) { return 0.0; });
    stored = world.sum("stored");
    lowest = world.min("lowest");
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(0.5 * side * side); left > 0; --left)
      plot.add(Cell{}, plot.random_position());
  }

  void step(halo::Self<Cell> self) const {
    self->oxygen = self.concentration(oxygen);
    self->store += self.consume(food, 0.1 * self->oxygen, self->fed);
    self->store -= self.produce_towards(waste, 0.05, 0.1, self->drained);
    self.consume(oxygen, mistake == Mistake::negative ? -1 : 2);
    if (mistake == Mistake::twice) self.consume(food, 1, self->fed), self.consume(food, 1, self->fed);
    if (mistake == Mistake::unmetered) self.consume(enzyme, 1, self->fed);
    self.secrete(slow, self.concentration(fast));
    self.secrete(fast, 0.01 * self.concentration(waste));
    self.observe(stored, self->store);
    self.observe(lowest, self->oxygen);
    if (self->store > 0.8) {
      self->store /= 2;
      self.give_birth(*self, self.random_direction());
    }
    const halo::Vec3 drift =
        halo::at_most(self.gradient(food) + self.gradient(oxygen) + self.gradient(slow), 0.5);
    self.move_by(drift + 2 * self.random_direction());
  }
};

HALO_MODEL(Culture, Cell)
