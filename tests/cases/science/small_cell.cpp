// A kind whose body starts at a size that the library works out.
#include <halo/cell.hpp>

struct Lymphocyte {
  halo::cell::Body body = halo::cell::Body{}.scaled(0.25);
  HALO_VISIBLE(body)
};

struct SmallCell {
  halo::Observable volume;

  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    volume = world.sum("volume");
  }
  void populate(halo::Plot& plot) const { plot.add(Lymphocyte{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Lymphocyte> self) const { self.observe(volume, self->body.volume()); }
};

HALO_MODEL(SmallCell, Lymphocyte)
