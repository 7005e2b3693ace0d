// Heaps of cells that each start on one point. They push each other, and repair their damage.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Cell {
  cell::Body body;
  cell::Damage damage{1}, scars;
  HALO_VISIBLE(body) HALO_PRIVATE(damage, scars)
};

struct Heaps {
  double height = 200, minutes = 0.1;
  int cells = 2;
  bool springs = false, is_hit = false;
  cell::AttackModel attack;
  cell::Mechanics mechanics;
  halo::Observable nearest, along_x, damage, scars;

  void parameters(halo::Parameters& parameters) {
    parameters.add("height", height, {0, 200}, "of the world");
    parameters.add("minutes", minutes, {0, 1e3}, "of a step");
    parameters.add("cells", cells, {1, 10}, "in each of 400 heaps");
    parameters.add("springs", springs, "in place of Contact");
    parameters.add("is_hit", is_hit, "once in a step, and suffers several times");
    parameters.add("repair_rate", attack.repair_rate, {0, 1e3}, "");
  }

  void setup(halo::World& world) {
    world.size = {4000, 4000, height};
    world.walls = halo::Wall::absorbing;
    world.radius = 27;
    world.plot_side = 2000;
    springs ? mechanics.add<Cell>(world, cell::GeneralisedSpring{})
            : mechanics.add<Cell>(world, cell::Contact{});
    world.message<cell::Hit>();
    nearest = world.min("nearest"), along_x = world.sum("along_x"), damage = world.sum("damage");
    scars = world.sum("scars");
  }

  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 200, .origin = {100, 100, 100}})) {
      for (int count = 0; count < cells; ++count) plot.add(Cell{}, site.position);
    }
  }

  void step(halo::Self<Cell> self) const {
    self.move_by(minutes * mechanics.velocity(self));
    self.observe(damage, self->damage.level);
    attack.suffer(self, self->damage, minutes);
    if (is_hit) {
      self.send_to_self(cell::Hit{1});
      for (cell::Damage* one : {&self->scars, &self->damage, &self->scars})
        attack.suffer(self, *one, minutes);
      self.observe(scars, self->scars.level);
    }
    for (const auto other : self.neighbours()) {
      self.observe(nearest, other.distance());
      self.observe(along_x, std::abs(unit(other.offset()).x));
    }
  }
};

HALO_MODEL(Heaps, Cell)
