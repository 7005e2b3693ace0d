// Calcium leaks from a store by Nernst's potential, and is pumped back. Both levels are in moles a litre.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> calcium{2e-7, 5e-5};
  HALO_PRIVATE(calcium)
};

struct Calcium {
  bool checks = true;
  halo::Observable level;

  double nernst(double inside, double outside) const {
    if (checks && !(inside > 0 && outside > 0)) throw std::domain_error("a level must be above 0");
    return halo::log(outside / inside);
  }
  void parameters(halo::Parameters& p) { p.add("checks", checks, "that the levels are above 0"); }
  void setup(halo::World& world) {
    world.size = {10, 10, 10};
    level = world.sum("level");
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({5, 5, 5})) plot.add(Cell{}, {5, 5, 5});
  }
  void step(halo::Self<Cell> self) const {
    halo::integrate(self->calcium, 1, [&](const std::array<double, 2>& c) {
      const double net = 2e-9 * nernst(c[0], c[1]) - 0.1 * c[0];
      return std::array{net, -net};
    });
    self.observe(level, self->calcium[0]);
  }
};

HALO_MODEL(Calcium, Cell)
