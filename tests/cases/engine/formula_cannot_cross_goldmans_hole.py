"""A potential falls through -2 mV, where a current x / (1 - exp(-x)) of x = (V + 2) / 26 is 0 / 0, but has
the limit 1. As a formula the run fails there. The same text as any C++ is solved.

Promise: docs/cells.md: "A formula costs up to twice as much as any C++ in a call in which it ... passes a
kink or a pole"; the step fails only "if a rate is NaN, or a variable grows without bound".
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """
    const auto rate = [](const auto& v) {
      const auto x = (v + 2) / 26;
      return -x / (1 - halo::lanes::exp(-x)) - 10;
    };
    std::array volts{self.uniform(-1, 3)};
    halo::integrate(volts, 1, %s);
    self->value = volts[0];"""
    % (
        "[&](const auto& y) { return std::array{rate(y[0])}; }"
        if CONTROL
        else "[&](const auto& y, auto& change) { change[0] = rate(y[0]); }"
    ),
    before="#include <halo/ode.hpp>",
)
got = run(source, 1)
if got.code == 1 and "integrate" in got.error:
    bug(f"the run gave {got}")
if got.code != 0:
    no_case(f"the run gave {got}")
mean = got.last("total") / 600
(ok if -10.2 < mean < -9.7 else bug)(f"the mean potential is {mean:.3f}")
