// A user's model that every release can build: a header, two kinds, a link, a message, a grid and a pair sum.
#include "pond_agents.hpp"

struct Pond {
  double appetite = 0.1;
  int cells = 500;
  halo::Grid food;
  halo::PairSum push;
  halo::Observable energy, sizes;

  void parameters(halo::Parameters& parameters) {
    parameters.add("appetite", appetite, {0, 1}, "the share of the food that a cell eats in a step");
    parameters.add("cells", cells, {1, 1000}, "at first");
  }

  void setup(halo::World& world) {
    world.size = {16, 12, 8};
    world.walls = {halo::Wall::closed, halo::Wall::periodic, halo::Wall::closed};
    world.longest_move = 0.6;
    world.message<Bite>();
    food = world.grid({.name = "food",
                       .voxels = {cells < 100 ? 4 : 8, 3, 2},
                       .diffusion = 0.1,
                       .source = [](halo::Vec3 at) { return 0.002 * at.x; }});
    push = world.pair_sum({.largest_term = 1, .antisymmetric = true});
    world.add_term(push, [](const halo::Pair<Cell>& pair) {
      const double overlap = (pair.self.diameter + pair.other.diameter) / 2 - pair.distance;
      return -0.2 * std::max(overlap, 0.0) * halo::unit(pair.offset);
    });
    energy = world.sum("energy");
    sizes = world.histogram("energies", -1, 1, 4);
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(cells); left > 0; --left) {
      const halo::Vec3 position = plot.random_position();
      plot.add(Parasite{.host = plot.add(Cell{.clone = static_cast<uint8_t>(left)}, position)}, position);
    }
  }

  void step(halo::Self<Cell> self) const {
    self->energy += appetite * self.concentration(food);
    self.take_up(food, 0.005);
    for (const auto bite : self.messages<Bite>()) self->energy -= bite->size;
    if (self->energy < -0.5) self.die();
    if (self->energy > 1) {
      self->energy = 0;
      if (self.step() < 36) self.give_birth(*self, 0.3 * self.random_direction());
    }
    self.move_by(halo::at_most(self.sum(push).vector + 0.1 * self.random_direction(), 0.5));
    self.observe(energy, self->energy);
    self.observe(sizes, self->energy);
  }

  void step(halo::Self<Parasite> self) const {
    const auto host = self.find<Cell>(self->host);
    if (!host) return self.die();
    if (self.chance(0.3)) self.send(*host, Bite{0.02});
    self.move_by(halo::at_most(host->offset(), 0.5));
  }
};

HALO_MODEL(Pond, Cell, Parasite)
