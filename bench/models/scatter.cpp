// Declares no longest move, and in every step each agent goes several radii: all are far migrants.
#include <halo/halo.hpp>

struct Seed {
  std::array<uint64_t, 12> genes{};
  double crowding = 0;
  HALO_PRIVATE(genes, crowding)
};

struct Scatter {
  double side = 100, distance = 5;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {10, 2000}, "of the cube, which has an agent in each unit of volume");
    parameters.add("distance", distance, {0, 1000}, "of a move, in radii");
  }

  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.walls = halo::Wall::periodic;
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(side * side * side); left > 0; --left)
      plot.add(Seed{}, plot.random_position());
  }

  void step(halo::Self<Seed> self) const {
    self->crowding = self.neighbours().size();
    self.move_by(distance * self.random_direction());
  }
};

HALO_MODEL(Scatter, Seed)
