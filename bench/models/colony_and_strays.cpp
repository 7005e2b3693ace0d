// A dense colony in a corner of a huge world, with a few agents anywhere else.
#include <halo/halo.hpp>

struct Cell {
  double crowding = 0;
  HALO_PRIVATE(crowding)
};

struct ColonyAndStrays {
  double side = 10000, colony = 10000, strays = 100;
  // Off, since the benchmark is of pair sums. It gains nothing that was measured: turn it on to time the
  // search for neighbours instead. See journal/awkward-models.md.
  bool loop = false;
  halo::PairSum crowding;

  void parameters(halo::Parameters& parameters) {
    parameters.add("side", side, {100, 1e9}, "of the world, in radii");
    parameters.add("colony", colony, {0, 1e7}, "cells in a cube in a corner, three to a cubic radius");
    parameters.add("strays", strays, {0, 1e7}, "cells anywhere");
    parameters.add("loop", loop, "count neighbours, and use no pair sum");
  }
  void setup(halo::World& world) {
    world.size = {side, side, side};
    world.plot_side = side;
    world.longest_move = 0.1;
    crowding = world.pair_sum({.largest_term = 1});
    world.add_term(crowding, [](const halo::Pair<Cell>& pair) { return halo::exp(-pair.distance); });
  }
  void populate(halo::Plot& plot) const {
    for (int i = 0; i < colony; ++i)
      plot.add(Cell{}, plot.random_position() * (halo::cbrt(colony / 3) / side));
    for (int i = 0; i < strays; ++i) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    self->crowding = loop ? self.neighbours().size() : self.sum(crowding).number;
    self.move_by(self.jitter(0.05));
  }
};

HALO_MODEL(ColonyAndStrays, Cell)
