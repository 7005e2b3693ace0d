// Equal cells on a periodic lattice, each with six neighbours, which they take hold of or eat.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Cell {
  cell::Body body;
  cell::Attachment attachment;
  HALO_VISIBLE(body, attachment)
};

struct Partners {
  bool eats = false;
  double rate = 1;
  halo::Observable volume, holders, ranks;

  void parameters(halo::Parameters& parameters) {
    parameters.add("eats", eats, "or else takes hold");
    parameters.add("rate", rate, {0, 1e9}, "for each neighbour and step");
  }

  void setup(halo::World& world) {
    world.size = {160, 160, 160};
    world.walls = halo::Wall::periodic;
    world.radius = 18;
    cell::declare_eating(world);
    volume = world.sum("volume");
    holders = world.count("holders");
    ranks = world.sum("ranks");
  }

  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 16, .origin = {8, 8, 8}}))
      plot.add(Cell{}, site.position);
  }

  void step(halo::Self<Cell> self) const {
    if (eats) {
      if (cell::is_eaten<Cell>(self, self->body)) return;
      cell::EatingModel{.rate = rate}.eat<Cell>(self, self->body, 1, [&](auto) { return self.step() < 60; });
      return self.observe(volume, self->body.volume());
    }
    const auto held = cell::AttachmentModel{.rate = rate}.advance<Cell>(self, self->attachment, 1,
                                                                        [](auto) { return true; });
    if (!held) return;
    self.observe(holders);
    for (const auto other : self.neighbours()) self.observe(ranks, other.id() < held->id());
  }
};

HALO_MODEL(Partners, Cell)
