// A protein flips between two forms, A <-> B, and B slowly turns into C. A + B + C stays 1.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 3> y{1, 0, 0};
  HALO_PRIVATE(y)
};

struct Exchange {
  double on = 1, off = 1, slow = 0.01, minutes = 60, relative = 1e-5;
  halo::Observable total, product;

  void parameters(halo::Parameters& p) {
    p.add("on", on, {0, 1e15}, "A -> B");
    p.add("off", off, {0, 1e15}, "B -> A");
    p.add("slow", slow, {0, 1e15}, "B -> C");
    p.add("minutes", minutes, {0, 1e9}, "of a step");
    p.add("relative", relative, {0, 1}, "tolerance");
  }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    total = world.sum("total");
    product = world.sum("product");
  }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell> self) const {
    halo::integrate(
        self->y, minutes,
        [&](const auto& y) {
          return std::array{-on * y[0] + off * y[1], on * y[0] - (off + slow) * y[1], slow * y[1]};
        },
        {.relative = relative});
    self.observe(total, self->y[0] + self->y[1] + self->y[2]);
    self.observe(product, self->y[2]);
  }
};

HALO_MODEL(Exchange, Cell)
