// The motion of `spheres` as a first-time user would write it: binary64, an ordinary loop over the
// neighbours, no private state, and no hints to the engine.
#include <halo/halo.hpp>
#include <stdexcept>

struct Point {};

struct PlainSpheres {
  int side = 120;
  halo::Observable energy;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {6, 4092}, "the side of the cube, a multiple of 6");
  }

  void setup(halo::World& world) {
    if (side % 6 != 0) throw std::invalid_argument("side must be a multiple of 6");
    world.size = {1.0 * side, 1.0 * side, 1.0 * side};
    world.walls = halo::Wall::periodic;
    world.plot_side = 6;
    energy = world.sum("energy");
  }

  void populate(halo::Plot& tile) const {
    for (int i = 0; i < 250; ++i) tile.add(Point{}, tile.random_position());
  }

  void step(halo::Self<Point> self) const {
    halo::Vec3 push;
    double overlap_energy = 0;
    for (const auto other : self.neighbours()) {
      const double d = other.distance();
      if (d == 0) continue;
      push -= 0.1 * (1 - d) / d * other.offset();
      overlap_energy += 2.5 * (1 - d) * (1 - d);
    }
    self.move_by(push + self.jitter(0.01));
    if (self.step() % 100 == 0) self.observe(energy, overlap_energy);
  }
};

HALO_MODEL(PlainSpheres, Point)
