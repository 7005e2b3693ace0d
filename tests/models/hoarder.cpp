// Its `setup` changes globals of every sort, and shows them in the world's size.
#include <halo/halo.hpp>

int plain_setups = 0;
/// g++ makes this a "unique" symbol, as it does all inline variables without -fvisibility=hidden.
[[gnu::visibility("default")]] inline int shared_setups = 0;
std::vector<int> setups_in_heap(1);

struct Thing {};

struct Hoarder {
  void setup(halo::World& world) {
    world.size = {1.0 * ++plain_setups, 1.0 * ++shared_setups, 1.0 * ++setups_in_heap[0]};
  }
  void step(halo::Self<Thing>) const {}
};

HALO_MODEL(Hoarder, Thing)
