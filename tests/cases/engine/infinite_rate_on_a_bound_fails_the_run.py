"""A store with a lower bound of 0 is drained at a rate that has a logarithm of its level, as Nernst's
potential has. Once it is empty the run fails, since the rate that the bound holds back is minus infinity.
0.4.0 kept it at 0.

Promise: docs/cells.md: "A variable stays on a bound for as long as its rate leads outwards", "however abrupt
the stop". No rate is NaN, and nothing grows without bound.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """
    std::array store{self.step() == 0 ? self.uniform(0.5, 1) : self->value};
    halo::integrate(store, 0.25, [](const auto& y) { return std::array{0.1 * halo::log(y[0] + %s) - 1}; },
                    std::array{halo::Bounds{.lower = 0}});
    self->value = store[0];"""
    % ("1e-300" if CONTROL else "0"),
    before="#include <halo/ode.hpp>",
)
got = run(source, 8)
if got.code == 1 and "integrate" in got.error:
    bug(f"the run gave {got}")
if got.code != 0:
    no_case(f"the run gave {got}")
(ok if got.last("total") == 0 else bug)(f"the stores add up to {got.last('total')} once all are empty")
