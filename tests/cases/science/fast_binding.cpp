// One agent, in which a ligand binds fast to a receptor. The second variable is the time.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> y{};
  HALO_PRIVATE(y)
};

struct FastBinding {
  bool washout = true;
  double minutes = 30, on = 1e5;
  halo::Observable bound;

  void parameters(halo::Parameters& p) {
    p.add("washout", washout, "the ligand goes at minute 28; otherwise it is supplied to 28.5 receptors");
    p.add("minutes", minutes, {0, 1e9}, "of a step");
    p.add("on", on, {0, 1e12}, "the rate of binding");
  }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    bound = world.sum("bound");
  }
  void populate(halo::Plot& plot) const { plot.add(Cell{{washout ? 1.0 : 0.0, 0}}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell> self) const {
    halo::integrate(self->y, minutes, [&](const auto& y) {
      if (washout) return std::array{(y[1] < 28 ? on : 0) * (1 - y[0]) - 0.1 * y[0], 1.0};
      return std::array{on * (y[1] - y[0]) * (28.5 - y[0]) - y[0], 1.0};
    });
    self.observe(bound, self->y[0]);
  }
};

HALO_MODEL(FastBinding, Cell)
