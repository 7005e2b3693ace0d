// Negative feedback, with one cell in each voxel. Every variant has one steady state, which is stable.
#include <halo/halo.hpp>

struct Cell {};

struct Feedback {
  double most = 100, half = 5, power = 1, decay = 0, uptake = 0, diffusion = 1, relay = 0;
  bool open_walls = false;
  int sub_steps = 0;
  halo::Substance a, b;
  halo::Observable level;

  void parameters(halo::Parameters& p) {
    p.add("most", most, {0, 1e6}, "the speed at which a is made, without inhibition");
    p.add("half", half, {0, 1e6}, "the level of the inhibitor that halves it");
    p.add("power", power, {0, 100}, "Hill's");
    p.add("decay", decay, {0, 1e6}, "of both substances");
    p.add("uptake", uptake, {0, 1e6}, "of a, by each cell");
    p.add("diffusion", diffusion, {0, 1e9}, "of both substances");
    p.add("relay", relay, {0, 1e6}, "the rate at which a makes the inhibitor b; with 0, a inhibits itself");
    p.add("open_walls", open_walls, "they are held at 0");
    p.add("sub_steps", sub_steps, {0, 10000}, "0 has them chosen");
  }
  void setup(halo::World& world) {
    world.size = {4, 4, 0};
    const auto substance = [&](const char* name) {
      halo::SubstanceSettings settings{
          .name = name, .voxels = {4, 4, 1}, .diffusion = diffusion, .decay = decay, .sub_steps = sub_steps};
      if (open_walls) settings.walls = halo::GridWall::fixed;
      return world.substance(settings);
    };
    a = substance("a");
    b = relay > 0 ? substance("b") : a;
    if (relay > 0) world.reaction({.name = "relay", .reactants = {a}, .products = {a, b}, .rate = relay});
    world.reaction(
        {.name = "synthesis", .reactants = {b}, .products = {b, a}, .law = [this](std::span<const double> c) {
           return most / (1 + halo::pow(c[0] / half, power));
         }});
    level = world.max("level");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = {1, 1, 1}, .origin = {0.5, 0.5, 0}}))
      plot.add(Cell{}, site.position);
  }
  void step(halo::Self<Cell> self) const {
    if (uptake > 0) self.consume(a, uptake);
    self.observe(level, self.concentration(a));
  }
};

HALO_MODEL(Feedback, Cell)
