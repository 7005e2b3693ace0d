"""A store with a lower bound of 0 stays at exactly 0, though its rate, a sine plus a constant, leads
inwards most of the time and should fill it.

Promise: it stays on a bound "while its rate leads outwards". docs/cells.md excuses a pulse below a tenth
of the duration, but these rates have none: they are a smooth formula of 7 or 8 periods, which `integrate`
follows well away from the bound.
"""

from _lib import CONTROL, bug, model, no_case, ok, run

source = model(
    """
#include <halo/ode.hpp>
struct Cell { std::array<double, 2> levels{}; HALO_PRIVATE(levels) };
struct Store {
  halo::Observable far_off, stuck, most_lost;
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    far_off = world.count("far_off"), stuck = world.count("stuck"), most_lost = world.max("most_lost");
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(2000); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    const double w = self.uniform(44, 50), gain = self.uniform(0.1, 0.3);
    const double phase = self.uniform(0, 2 * halo::pi);
    const double lower = %s;
    halo::integrate(self->levels, 1, [&](const auto& levels, auto& change) {
      change = {halo::lanes::sin(w * levels[1] + phase) + gain, 1};
    }, std::array{halo::Bounds{.lower = lower}, halo::Bounds{}});
    // With no bound it would be `free`. The bound adds what that ever lacks of it.
    const auto free = [&](double t) { return (halo::cos(phase) - halo::cos(w * t + phase)) / w + gain * t; };
    double lowest = std::min(0.0, free(1));
    for (int turn = 0; turn < 12; ++turn) {
      const double t = (2 * halo::pi * turn - halo::asin(gain) - phase) / w;
      if (t > 0 && t < 1) lowest = std::min(lowest, free(t));
    }
    const double exact = free(1) + std::max(lower - lowest, 0.0);
    if (std::abs(self->levels[0] - exact) > 0.1 * exact) self.observe(far_off);
    if (self->levels[0] == 0) self.observe(stuck), self.observe(most_lost, exact);
  }
};
HALO_MODEL(Store, Cell)
"""
    % ("-1" if CONTROL else "0")
)
got = run(source, 1)
if got.code != 0:
    no_case(f"the run gave {got}")
told = (
    f"{got.last('far_off'):.0f} of 2000 cells are off by over a tenth, and {got.last('stuck'):.0f} end "
    f"at exactly 0"
)
if got.last("stuck"):
    told += f", where up to {got.last('most_lost'):.3g} is right"
(bug if got.last("far_off") else ok)(told)
