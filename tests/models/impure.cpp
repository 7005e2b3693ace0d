// Breaks the rules: from state 3 on, an agent's field depends on how many others its process has stepped.
#include <atomic>
#include <halo/halo.hpp>

// Untrue, so that the checks have a difference to find.
extern "C" [[gnu::visibility("default")]] void halo_shared_writes_change_no_result() {}

struct Ticket {
  uint64_t number = 0;
  HALO_PRIVATE(number)
};

struct Impure {
  void setup(halo::World& world) { world.size = {40, 40, 40}; }

  void populate(halo::Plot& plot) const {
    for (int i = 0; i < 50; ++i) plot.add(Ticket{}, plot.random_position());
  }

  void step(halo::Self<Ticket> self) const {
    static std::atomic<uint64_t> issued = 0;
    if (self.step() >= 2) self->number = ++issued;
  }
};

HALO_MODEL(Impure, Ticket)
