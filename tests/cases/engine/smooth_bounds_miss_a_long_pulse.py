"""With `.smooth = true`, `integrate` misses the whole of a smooth pulse that lasts 40% of the duration,
with exit code 0.

Promise: docs/cells.md: only "a pulse that is shorter than a tenth of the duration can be missed"; `smooth`
denies only a "stop, kink, jump or narrow pulse". This one has three continuous derivatives, and is above
half of its height for 16% of the duration.
"""

from _lib import CONTROL, bug, model, no_case, ok, run

source = model(
    """
#include <halo/ode.hpp>
struct Cell { std::array<double, 2> levels{}; HALO_PRIVATE(levels) };
struct Dose {
  halo::Observable missed, least;
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    missed = world.count("missed"), least = world.min("least");
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(1000); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    // an infusion of 24 minutes, somewhere in the hour; its dose is 1
    const double peak = self.uniform(12, 48);
    const std::array bounds{halo::Bounds{.smooth = %s}, halo::Bounds{.smooth = true}};
    halo::integrate(self->levels, 60, [&](const auto& levels) {
      const auto& [drug, minute] = levels;
      const double z = (minute - peak) / 12, bell = std::max(1 - z * z, 0.0);
      return std::array{315.0 / 256 / 12 * (bell * bell) * (bell * bell), 1.0};
    }, bounds);
    if (std::abs(self->levels[0] - 1) > 0.5) self.observe(missed);
    self.observe(least, self->levels[0]);
  }
};
HALO_MODEL(Dose, Cell)
"""
    % ("false" if CONTROL else "true")
)
got = run(source, 1)
if got.code != 0:
    no_case(f"the run gave {got}")
told = (
    f"{got.last('missed'):.0f} of 1000 cells miss over half of their dose of 1; the least that one gets "
    f"is {got.last('least'):.6g}"
)
(bug if got.last("missed") else ok)(told)
