// A few agents in an image, which is stored with the model.
#include <unistd.h>

#include <halo/halo.hpp>

struct Walker {
  uint32_t ticks = 0;
  HALO_PRIVATE(ticks)
};

struct Atlas {
  halo::Image scan;

  void parameters(halo::Parameters& p) { p.add("scan", scan, "any image"); }

  void setup(halo::World& world) {
    world.size = {24, 24, 24};
    world.longest_move = 0.5;
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(20); left > 0; --left) plot.add(Walker{}, plot.random_position());
  }

  void step(halo::Self<Walker> self) const {
    usleep(1000);
    self->ticks += 1;
  }
};

HALO_MODEL(Atlas, Walker)
