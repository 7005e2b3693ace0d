// One agent, whose level follows a wave but cannot pass 1.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> y{};  // the level, and the time
  HALO_PRIVATE(y)
};

struct Wave {
  double minutes = 1;
  halo::Observable level;

  void parameters(halo::Parameters& p) { p.add("minutes", minutes, {0, 100}, "of a step"); }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell> self) const {
    const auto rates = [](const auto& y) { return std::array{1.04 * halo::cos(y[1]), 1.0}; };
    halo::integrate(self->y, minutes, rates, std::array{halo::Bounds{.upper = 1}, halo::Bounds{}});
    self.observe(level, self->y[0]);
  }
};

HALO_MODEL(Wave, Cell)
