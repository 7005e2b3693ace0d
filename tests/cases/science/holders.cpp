// 8,000 holders, each among 12 equal cells of its own. Each notes the rank, by id, of the first that it takes
// hold of.
#include <halo/cell.hpp>

namespace cell = halo::cell;

struct Target {};

struct Holder {
  cell::Attachment attachment;
  int rank = -1;
  HALO_VISIBLE(attachment)
  HALO_PRIVATE(rank)
};

struct Holders {
  double minutes = 0.5;
  halo::Observable lowest, highest;

  void parameters(halo::Parameters& p) { p.add("minutes", minutes, {0, 6}, "of a step"); }
  void setup(halo::World& world) {
    world.size = {1000, 1000, 1000};
    world.radius = 18;
    world.plot_side = 200;
    lowest = world.count("lowest");
    highest = world.count("highest");
  }
  void populate(halo::Plot& plot) const {
    for (const auto site : plot.lattice({.spacing = 50, .origin = {25, 25, 25}})) {
      plot.add(Holder{}, site.position);
      for (int n = 0; n < 12; ++n) plot.add(Target{}, site.position + 16 * plot.random_direction());
    }
  }
  void step(halo::Self<Target>) const {}
  void step(halo::Self<Holder> self) const {
    if (self->rank >= 0 && self->rank < 3) self.observe(lowest);
    if (self->rank >= 9) self.observe(highest);
    if (self->rank >= 0) return;
    const auto held =
        cell::AttachmentModel{}.advance<Target>(self, self->attachment, minutes, [](auto) { return true; });
    if (held)
      self->rank = int(self.neighbours<Target>().count([&](auto other) { return other.id() < held->id(); }));
  }
};

HALO_MODEL(Holders, Target, Holder)
