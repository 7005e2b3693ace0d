// Two strains of a bacterium share a niche. An antibiotic kills them for 30 steps, and then they grow again.
#include <halo/ode.hpp>

struct Host {
  std::array<double, 2> strains{1, 0.5};
  HALO_PRIVATE(strains)
};

struct Regrowth {
  double kill = 5;
  halo::Observable load;

  void parameters(halo::Parameters& p) { p.add("kill", kill, {0, 100}, "the antibiotic's rate"); }
  void setup(halo::World& world) {
    world.size = {10, 10, 10};
    load = world.sum("load");
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({5, 5, 5})) plot.add(Host{}, {5, 5, 5});
  }
  void step(halo::Self<Host> self) const {
    const bool is_treated = self.step() < 30;
    halo::integrate(self->strains, 1, [&](const std::array<double, 2>& n) {
      const double all = n[0] + n[1], growth = is_treated ? -kill : 2 * (1 - all);
      return std::array{n[0] * (growth - 0.1 * n[1] / all), n[1] * (growth + 0.1 * n[0] / all)};
    });
    self.observe(load, self->strains[0] + self->strains[1]);
  }
};

HALO_MODEL(Regrowth, Host)
