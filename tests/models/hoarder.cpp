// Its `setup` changes globals of every sort, and shows them in the world's size.
#include <halo/halo.hpp>

int plain_setups = 0;
/// g++ makes this a "unique" symbol, as it does all inline variables without -fvisibility=hidden.
[[gnu::visibility("default")]] inline int shared_setups = 0;
thread_local int setups_of_thread = 0;

struct Thing {};

struct Hoarder {
  void setup(halo::World& world) {
    world.size = {1.0 * ++plain_setups, 1.0 * ++shared_setups, 1.0 * ++setups_of_thread};
  }
  void step(halo::Self<Thing>) const {}
};

HALO_MODEL(Hoarder, Thing)
