// A channel is full of a substance at 1. Cells wander in its left end and exchange it. A probe sits at the
// right end.
#include <halo/halo.hpp>

struct Cell {};
struct Probe {};

struct Channel {
  double diffusion = 100, clearance = 25000, saturation = 0, speed = 20, length = 4000, wall = 0;
  double tolerance = halo::SubstanceSettings{}.tolerance;
  int cells = 100;
  halo::Substance drug;
  halo::Observable far_end;

  void parameters(halo::Parameters& p) {
    p.add("diffusion", diffusion, {0, 1e9}, "of the substance");
    p.add("clearance", clearance, {0, 1e12}, "of a cell");
    p.add("saturation", saturation, {0, 1e12}, "of a cell");
    p.add("speed", speed, {0, 1000}, "of a cell");
    p.add("cells", cells, {0, 1e6}, "how many");
    p.add("length", length, {400, 1e6}, "of the channel");
    p.add("wall", wall, {0, 1e6}, "if above 0, the left wall is held at this");
    p.add("tolerance", tolerance, {0, 1}, "of the solver");
  }
  void setup(halo::World& world) {
    world.size = {length, 160, 160};
    world.radius = 20;
    world.plot_side = length;
    halo::SubstanceSettings settings{
        .name = "drug", .voxels = {int(length / 20), 8, 8}, .diffusion = diffusion, .tolerance = tolerance};
    settings.initial = [](halo::Vec3) { return 1.0; };
    if (wall > 0) settings.faces = {{halo::Face::x_low, halo::GridWall::fixed, wall}};
    drug = world.substance(settings);
    far_end = world.sum("far_end");
  }
  void populate(halo::Plot& plot) const {
    for (int cell = 0; cell < cells; ++cell) plot.add(Cell{}, halo::Vec3{80, 80, 80} + plot.jitter(80));
    plot.add(Probe{}, {length - 10, 70, 70});
  }
  void step(halo::Self<Cell> self) const {
    self.produce_towards(drug, clearance, saturation);
    const halo::Vec3 move = speed * self.random_direction();
    if (self.position().x + move.x < 400) self.move_by(move);
  }
  void step(halo::Self<Probe> self) const { self.observe(far_end, self.concentration(drug)); }
};

HALO_MODEL(Channel, Cell, Probe)
