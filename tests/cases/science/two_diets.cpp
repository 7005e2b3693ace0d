// Macrophages that lie far apart, each between a tumour cell and a bacterium. It eats them, or holds on to
// one. Nothing grows or moves.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Macrophage {
  cell::Body body;
  cell::Attachment attachment;
  HALO_VISIBLE(body, attachment)
};

struct Tumour {
  cell::Body body;
  HALO_VISIBLE(body)
};

struct Bacterium {
  cell::Body body;
  HALO_VISIBLE(body)
};

struct TwoDiets {
  bool eats = true, wants_bacteria = true, looks_for_dead_cells = true;
  cell::EatingModel eating;
  cell::AttachmentModel holding;
  halo::Observable volume, meals, holders;

  void parameters(halo::Parameters& p) {
    p.add("eats", eats, "or else it takes hold");
    p.add("wants_bacteria", wants_bacteria, "to eat, as well as tumour cells");
    p.add("looks_for_dead_cells", looks_for_dead_cells, "to hold, before bacteria. None has shrunk");
  }
  void setup(halo::World& world) {
    world.size = {1000, 1000, 100};
    world.radius = 20;
    cell::declare_eating(world);
    volume = world.sum("volume");
    meals = world.sum("meals");
    holders = world.sum("holders");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 100, .origin = {20, 20, 50}})) {
      plot.add(Macrophage{}, site.position);
      plot.add(Tumour{}, site.position + halo::Vec3{0, 0, 15});
      plot.add(Bacterium{cell::Body{}.scaled(0.01)}, site.position - halo::Vec3{0, 0, 10});
    }
  }
  void step(halo::Self<Macrophage> self) const {
    const auto any = [](auto) { return true; };
    self.observe(volume, self->body.volume());
    self.observe(holders, bool(self->attachment.partner));
    if (eats) {
      self.observe(meals, eating.eat<Tumour>(self, self->body, 1, any));
      if (wants_bacteria) self.observe(meals, eating.eat<Bacterium>(self, self->body, 1, any));
    } else {
      const auto has_shrunk = [](auto other) { return other->body.radius < 5; };
      if (looks_for_dead_cells && holding.advance<Tumour>(self, self->attachment, 1, has_shrunk)) return;
      holding.advance<Bacterium>(self, self->attachment, 1, any);
    }
  }
  void step(halo::Self<Tumour> self) const { be_prey(self); }
  void step(halo::Self<Bacterium> self) const { be_prey(self); }

  void be_prey(auto& self) const {
    if (!cell::is_eaten<Macrophage>(self, self->body)) self.observe(volume, self->body.volume());
  }
};

HALO_MODEL(TwoDiets, Macrophage, Tumour, Bacterium)
