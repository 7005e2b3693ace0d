// One agent, which integrates a protein's modification by saturated enzymes.
#include <halo/ode.hpp>

struct Cell {
  std::array<double, 2> y{};
  HALO_PRIVATE(y)
};

struct Switches {
  enum class System : uint8_t { three_forms, fading_kinase, rhythm } system = System::three_forms;
  double minutes = 1, k = 1e-6;
  halo::Observable y0, y1;

  void parameters(halo::Parameters& p) {
    p.add("system", system, {"three_forms", "fading_kinase", "rhythm"}, "which equations");
    p.add("minutes", minutes, {0, 1e9}, "of a step");
    p.add("k", k, {0, 1}, "Michaelis's constant");
  }
  void setup(halo::World& world) {
    world.size = {1, 1, 1};
    y0 = world.sum("y0");
    y1 = world.sum("y1");
  }
  void populate(halo::Plot& plot) const {
    plot.add(Cell{{0.1, system == System::fading_kinase ? 2 : 0.1}}, {0.5, 0.5, 0.5});
  }
  double saturated(double substrate) const { return substrate / (k + substrate); }
  void step(halo::Self<Cell> self) const {
    halo::integrate(self->y, minutes, [&](const auto& y) {
      if (system == System::three_forms)  // the third form is what the two others leave of 1
        return std::array{2 * saturated(1 - y[0] - y[1]) - y[0], y[0] - 0.1 * y[1]};
      if (system == System::fading_kinase)
        return std::array{y[1] * saturated(1 - y[0]) - saturated(y[0]), -0.02 * y[1]};
      return std::array{(1 + 0.5 * halo::sin(y[1] / 3)) * saturated(1 - y[0]) - saturated(y[0]), 1.0};
    });
    self.observe(y0, self->y[0]);
    self.observe(y1, self->y[1]);
  }
};

HALO_MODEL(Switches, Cell)
