// One agent, which integrates one of a few small systems in each step.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> y{};
  HALO_PRIVATE(y)
};

struct Equations {
  enum class System : uint8_t { saturable, pulse, poles, hill, rhythm } system = System::saturable;
  double minutes = 6, first = 0, second = 0, a = 0, b = 0, height = 1;
  halo::Observable y0, y1;

  void parameters(halo::Parameters& p) {
    p.add("system", system, {"saturable", "pulse", "poles", "hill", "rhythm"}, "which equations");
    p.add("minutes", minutes, {0, 1e9}, "of a step");
    p.add("first", first, {0, 1e9}, "y0 at the start");
    p.add("second", second, {0, 1e9}, "y1 at the start");
    p.add("a", a, {0, 1e12}, "a constant");
    p.add("b", b, {0, 1e12}, "another");
    p.add("height", height, {0, 1e12}, "of the pulse");
  }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    y0 = world.sum("y0");
    y1 = world.sum("y1");
  }
  void populate(halo::Plot& plot) const { plot.add(Cell{{first, second}}, {0.5, 0.5, 0.5}); }
  void step(halo::Self<Cell> self) const {
    halo::integrate(self->y, minutes, [&](const auto& y) {
      if (system == System::saturable) return std::array{-a * y[0] / (b + y[0]), a * y[0] / (b + y[0])};
      if (system == System::pulse)
        return std::array{y[1] >= a && y[1] < b ? height : 0.0, 1.0};  // y1 is the time
      if (system == System::poles) return std::array{y[0] * y[0], y[1] * y[1]};
      if (system == System::rhythm)
        return std::array{a * (1 + halo::sin(2 * halo::pi * y[1] / b) - y[0]), 1.0};
      const double bound = halo::pow(y[0], b);
      return std::array{-a * y[0], bound / (1 + bound) - 0.1 * y[1]};
    });
    self.observe(y0, self->y[0]);
    self.observe(y1, self->y[1]);
  }
};

HALO_MODEL(Equations, Cell)
