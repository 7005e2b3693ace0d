// A model whose setup reads the environment, as earlier versions allowed.
#include <cstdlib>
#include <halo/halo.hpp>

struct Mote {
  bool seen = false;
  HALO_VISIBLE(seen)
};

struct Environmental {
  void setup(halo::World& world) {
    world.size = {std::getenv("HALO_TEST_WIDE_WORLD") != nullptr ? 24.0 : 12.0, 12, 12};
    world.radius = 1;
    world.longest_move = 1;
  }

  void populate(halo::Plot&) const {}
  void step(halo::Self<Mote>) const {}
};

HALO_MODEL(Environmental, Mote)
