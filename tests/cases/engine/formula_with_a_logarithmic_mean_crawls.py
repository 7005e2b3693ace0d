"""A level follows its source through their logarithmic mean, (y - x) / log(y / x), and settles 1% below it.
It passes no pole, kink or notch. As a formula its rates are called hundreds of times as often as the same
text as any C++.

Promise: docs/cells.md: "A formula costs up to twice as much as any C++". known-issues.md allows three times,
and more only at a notch.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """
    int calls = 0;
    const auto formula = [&](const auto& levels, auto& change) {
      const auto& [x, y] = levels;
      ++calls;
      change = {10.15 * %s - 10.216 * x, -16.863 * (y - 0.01)};
    };
    const auto any = [&](const auto& levels) {
      std::array<double, 2> change{};
      formula(levels, change);
      return change;
    };
    self->value = 0;
    if (self.chance(0.02)) {
      std::array one{self.uniform(0.15, 0.2), 0.085}, other = one;
      halo::integrate(one, 8.5, formula);
      const double as_formula = std::exchange(calls, 0);
      halo::integrate(other, 8.5, any);
      self->value = as_formula / calls;
      self.observe(worst, self->value), self.observe(most, as_formula);
    }"""
    % ("(x + y) / 2" if CONTROL else "(y - x) / halo::lanes::log(y / x)"),
    setup='worst = world.max("worst"), most = world.max("most");',
    members="halo::Observable worst, most;",
    before="#include <halo/ode.hpp>",
)
got = run(source, 1)
if got.code != 0:
    no_case(f"the run gave {got}")
(bug if got.last("worst") > 3 else ok)(
    f"the formula takes up to {got.last('most'):.0f} calls, and {got.last('worst'):.1f} times as many"
)
