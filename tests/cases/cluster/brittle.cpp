// Agents of a kilobyte that do not compress, and a clock that fails in step 26: it crashes, or it throws.
#include <array>
#include <halo/halo.hpp>
#include <stdexcept>

struct Stone {
  std::array<uint64_t, 128> grain{};
  HALO_PRIVATE(grain)
};

struct Clock {
  uint32_t ticks = 0;
  HALO_PRIVATE(ticks)
};

struct Brittle {
  bool throws = false;

  void parameters(halo::Parameters& p) { p.add("throws", throws, "in place of a crash"); }

  void setup(halo::World& world) {
    world.size = {96, 96, 96};
    world.longest_move = 0.5;
  }

  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(100000); left > 0; --left) {
      Stone stone;
      for (uint64_t& word : stone.grain) word = plot.random_bits();
      plot.add(stone, plot.random_position());
    }
    for (auto left = plot.share(1); left > 0; --left) plot.add(Clock{}, plot.random_position());
  }

  void step(halo::Self<Stone> self) const { self->grain[0] += 1; }

  void step(halo::Self<Clock> self) const {
    if (++self->ticks < 26) return;
    if (throws) throw std::runtime_error("the clock has broken");
    __builtin_trap();
  }
};

HALO_MODEL(Brittle, Stone, Clock)
