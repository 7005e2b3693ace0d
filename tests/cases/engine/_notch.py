"""A level that rises towards 1, where a factor of its rate falls to 0. It can never pass 1."""

from _lib import bug, model, no_case, ok, run


def must_stop(rate, inhibitor=0):
    """Ends the script. `rate` may use `level`, `time`, `inhibitor`, `speed` and `k`."""
    source = model(
        """
#include <halo/ode.hpp>
namespace lanes = halo::lanes;
struct Cell { std::array<double, 3> levels{}; HALO_PRIVATE(levels) };
struct Notch {
  halo::Observable passed, highest;
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    passed = world.count("passed"), highest = world.max("highest");
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(1000); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const double speed = self.uniform(2, 20), k = halo::pow(10, self.uniform(-6, -3));
    self->levels = {self.uniform(0.9, 0.99), 0, %s};
    halo::integrate(self->levels, 1, [&](const auto& levels, auto& change) {
      const auto& [level, time, inhibitor] = levels;
      change = {%s, 1, -inhibitor};
    });
    if (self->levels[0] > 1.01) self.observe(passed);
    self.observe(highest, self->levels[0]);
  }
};
HALO_MODEL(Notch, Cell)
"""
        % (inhibitor, rate)
    )
    got = run(source, 1)
    if got.code != 0:
        no_case(f"the run gave {got}")
    (bug if got.last("passed") else ok)(
        f"{got.last('passed'):.0f} of 1000 levels pass their stop at 1; the highest ends at "
        f"{got.last('highest'):.6g}"
    )
