// All cells add the same number in each step, so they always have one sum. halo 0.3.0 with g++ reads the
// right side of the `-=` too late, and adds another number than this release: see CHANGELOG.md, "Results that
// change".
#include <unistd.h>

#include <halo/halo.hpp>

struct Cell {
  int64_t sum = 0;
  uint64_t sleeps = 0;
  HALO_FIELDS(sum, sleeps)
};

struct Tally {
  uint64_t nap_us = 0;

  void parameters(halo::Parameters& p) {
    p.add("nap_us", nap_us, {0, 1e9}, "one cell sleeps so long in each step");
  }
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    world.longest_move = 1;
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(1); n > 0; --n) plot.add(Cell{0, 1}, plot.random_position());
    for (auto n = plot.share(2000); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    if (self->sleeps != 0 && nap_us != 0) usleep(static_cast<useconds_t>(nap_us));
    int t[4] = {10, 20, 30, 40}, count = 0;
    const auto next = [&] { return count++; };
    auto x = (t[next()] -= count - 2);
    self->sum += x;
    self.move_by(self.jitter(0.3));
  }
};
HALO_MODEL(Tally, Cell)
