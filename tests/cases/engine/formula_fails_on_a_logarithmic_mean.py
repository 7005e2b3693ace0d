"""A level follows its source through their logarithmic mean, (y - x) / log(y / x), which is smooth and has
the limit x where they are equal. As a formula the run fails. The same text as any C++ takes some thousands
of calls, and 0.4.0 solved the formula.

Promise: docs/cells.md: "A formula costs up to twice as much as any C++"; the step fails only "if a rate is
NaN, or a variable grows without bound".
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """
    const auto formula = [&](const auto& levels, auto& change) {
      const auto& [x, y] = levels;
      change = {10.15 * (y - x) / halo::lanes::log(y / x) - 10.216 * x, -16.863 * (y - 0.01)};
    };
    [[maybe_unused]] const auto any = [&](const auto& levels) {
      std::array<double, 2> change{};
      formula(levels, change);
      return change;
    };
    self->value = 0;
    if (self.chance(0.02)) {
      std::array levels{self.uniform(0.15, 0.2), 0.085};
      halo::integrate(levels, 8.5, %s);
      self->value = std::abs(levels[0] / 0.00987 - 1) > 1e-3;
    }"""
    % ("any" if CONTROL else "formula"),
    before="#include <halo/ode.hpp>",
)
got = run(source, 1)
if got.code == 1 and "integrate" in got.error:
    bug(f"the run gave {got}")
if got.code != 0:
    no_case(f"the run gave {got}")
(bug if got.last("total") else ok)(f"{got.last('total'):.0f} cells are off the balance")
