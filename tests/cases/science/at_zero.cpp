// One agent integrates one of a few small systems, in which the first variable meets 0.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> y{};
  HALO_PRIVATE(y)
};

struct AtZero {
  enum class System : uint8_t { membrane, virus, drug } system = System::membrane;
  double minutes = 6, first = 0, second = 0, a = 0, b = 0, offset = 0;
  halo::Observable y0, y1;

  void parameters(halo::Parameters& p) {
    p.add("system", system, {"membrane", "virus", "drug"}, "which equations");
    p.add("minutes", minutes, {0, 1e9}, "of a step");
    p.add("first", first, {-1e9, 1e9}, "y0 at the start");
    p.add("second", second, {0, 1e9}, "y1 at the start");
    p.add("a", a, {0, 1e12}, "a constant");
    p.add("b", b, {0, 1e12}, "another");
    p.add("offset", offset, {0, 1e9}, "y0 is stored as so much more");
  }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    y0 = world.sum("y0");
    y1 = world.sum("y1");
  }
  void populate(halo::Plot& plot) const { plot.add(Cell{{first + offset, second}}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell> self) const {
    halo::integrate(self->y, minutes, [&](const auto& y) { return rates(y[0] - offset, y[1]); });
    self.observe(y0, self->y[0] - offset);
    self.observe(y1, self->y[1]);
  }

  std::array<double, 2> rates(double x, double y) const {
    if (system == System::membrane) {  // a voltage, with a stimulus, a leak and Goldman's current of calcium
      const double calcium = b * x * (1e-4 - 2 * halo::exp(-x / 13)) / (1 - halo::exp(-x / 13));
      return {a - 0.1 * (x + 60) - calcium, 0};
    }
    if (system == System::virus)  // it multiplies on a resource, which the cell replaces
      return {0.7 * x * y - 0.1 * x, a * (1 - y) - b * 0.7 * x * y};
    const double bound = halo::pow(x, b);  // a drug is cleared, and meanwhile induces a protein
    return {-a * x, 50 * bound / (halo::pow(0.02, b) + bound) - 0.1 * y};
  }
};

HALO_MODEL(AtZero, Cell)
