"""A variable rests on its bound until its rate, a straight line in time, turns inwards; as a formula it
then ends up to 2% off, which is 2,000 tolerances.

Promise: and docs/cells.md: a formula's ranges show where a kink lies. docs/known-issues.md allows a
formula 400 tolerances, and only at a steep switch or a root.
"""

from _lib import CONTROL, bug, model, no_case, ok, run

CALL = (
    "change = {halo::lanes::max(slope * (levels[1] - turn), 0), 1};\n    }"
    if CONTROL
    else (
        "change = {slope * (levels[1] - turn), 1};\n    }, std::array{halo::Bounds{.lower = 0}, "
        "halo::Bounds{}}"
    )
)
source = model(
    """
#include <halo/ode.hpp>
struct Cell { std::array<double, 2> levels{}; HALO_PRIVATE(levels) };
struct Store {
  halo::Observable far_off, worst;
  void setup(halo::World& world) {
    world.size = {40, 40, 40};
    far_off = world.count("far_off"), worst = world.max("worst");
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100000); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    // an empty store; supply passes demand at `turn`
    const double turn = self.uniform(0.05, 0.95), slope = self.uniform(1, 100);
    halo::integrate(self->levels, 1, [&](const auto& levels, auto& change) {
      %s);
    const double exact = slope * (1 - turn) * (1 - turn) / 2;
    const double tolerances = std::abs(self->levels[0] - exact) / (1e-9 + 1e-5 * exact);
    if (tolerances > 400) self.observe(far_off);
    self.observe(worst, tolerances);
  }
};
HALO_MODEL(Store, Cell)
"""
    % CALL
)
got = run(source, 1)
if got.code != 0:
    no_case(f"the run gave {got}")
told = (
    f"{got.last('far_off'):.0f} of 100,000 cells are off by over 400 tolerances, the worst by "
    f"{got.last('worst'):.0f}"
)
(bug if got.last("far_off") else ok)(told)
