"""Logistic growth, written as a formula for `integrate`, leaves some cells of a million far off or
negative: -4.3 for 0.997, with exit code 0.

Promise: "Error alone never takes a variable below 0", and the tolerance of 1e-5 in docs/cells.md. The
rates are a polynomial, with no kink, pole or pulse.
"""

from _lib import CONTROL, bug, model, no_case, ok, run

RATES = (
    "[&](const auto& y) { return std::array{self->rate * y[0] * (1 - y[0])}; }"
    if CONTROL
    else "[&](const auto& y, auto& change) { change[0] = self->rate * y[0] * (1 - y[0]); }"
)
source = model(
    """
#include <halo/ode.hpp>
struct Cell { std::array<double, 1> level{}; double rate = 0; HALO_PRIVATE(level, rate) };
struct Logistic {
  halo::Observable far_off, worst, lowest;
  void setup(halo::World& world) {
    world.size = {50, 50, 50};
    far_off = world.count("far_off");
    worst = world.max("worst"), lowest = world.min("lowest");
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(100000); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    // one of the wild cases, which are too rare to meet in so few calls
    const bool is_example = self.step() == 0;
    const double first = self->level[0] = is_example ? 0.91542673717868817 : self.uniform(0.001, 1);
    self->rate = is_example ? 3.5924330657991761 : self.uniform(0, 6);
    halo::integrate(self->level, 1, %s);
    const double exact = 1 / (1 + (1 / first - 1) * halo::exp(-self->rate));
    const double error = std::abs(self->level[0] / exact - 1);
    if (error > 0.01) self.observe(far_off);
    self.observe(worst, error), self.observe(lowest, self->level[0]);
  }
};
HALO_MODEL(Logistic, Cell)
"""
    % RATES
)
got = run(source, 31, threads=2, timeout=170)
if got.code != 0:
    no_case(f"the run gave {got}")
seen = got.observables
told = (
    f"from 0.9154 at the rate 3.5924 a cell gets to {seen['lowest'][0]:.4f}, where 0.9975 is right; "
    f"of 3 million calls with random starts and rates, "
    f"{sum(seen['far_off'][1:]):.0f} are off by over 1% (1,000 tolerances), the worst by "
    f"{100 * max(seen['worst'][1:]):.2g}%"
)
(bug if sum(seen["far_off"]) else ok)(told)
