// Steps that take long, with little state.
#include <halo/halo.hpp>

struct Dot {
  double value = 0;
  HALO_PRIVATE(value)
};

struct Toil {
  void setup(halo::World& world) {
    world.size = {10, 10, 10};
    world.longest_move = 1;
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(1000); left > 0; --left) plot.add(Dot{}, plot.random_position());
  }

  void step(halo::Self<Dot> self) const {
    for (int turn = 0; turn < 400'000; ++turn) self->value = std::sqrt(self->value + turn);
  }
};

HALO_MODEL(Toil, Dot)
