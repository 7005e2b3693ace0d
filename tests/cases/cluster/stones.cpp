// Agents of a kilobyte that hardly compute. A few are added in each of the first `growing` steps; then the
// state stays as it is.
#include <unistd.h>

#include <array>
#include <halo/halo.hpp>

struct Stone {
  std::array<uint64_t, 128> grain{};
  HALO_PRIVATE(grain)
};

struct Clock {
  uint32_t ticks = 0;
  HALO_PRIVATE(ticks)
};

struct Stones {
  uint64_t stones = 1000, added = 0, growing = 1, nap_us = 0, noise = 1;

  void parameters(halo::Parameters& p) {
    p.add("stones", stones, {0, 1e9}, "at first");
    p.add("added", added, {0, 1e9}, "in each step of growth");
    p.add("growing", growing, {1, 1e9}, "steps of growth");
    p.add("noise", noise, {0, 128}, "words of a stone that do not compress");
    p.add("nap_us", nap_us, {0, 1e9}, "the clock sleeps so long in each step; no bit changes");
  }

  static void scatter(halo::Plot& plot, uint64_t count, uint64_t noise) {
    for (auto left = plot.share(count); left > 0; --left) {
      Stone stone;
      for (uint64_t word = 0; word < noise; ++word) stone.grain[word] = plot.random_bits();
      plot.add(stone, plot.random_position());
    }
  }

  void setup(halo::World& world) {
    world.size = {96, 96, 96};
    world.radius = 1;
    world.longest_move = 0.5;
    if (added != 0)
      world.add_agents(halo::at_step(0).every(1, growing), {{}, world.size},
                       [added = added, noise = noise](halo::Plot& plot) { scatter(plot, added, noise); });
  }

  void populate(halo::Plot& plot) const {
    scatter(plot, stones, noise);
    for (auto left = plot.share(1); left > 0; --left) plot.add(Clock{}, plot.random_position());
  }

  void step(halo::Self<Stone> self) const { self->grain[0] += 1; }

  void step(halo::Self<Clock> self) const {
    if (nap_us != 0) usleep(static_cast<useconds_t>(nap_us));
    self->ticks += 1;
  }
};

HALO_MODEL(Stones, Stone, Clock)
