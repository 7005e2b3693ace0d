"""An empty store has a lower bound of 0, and a demand that swings but always leads outwards. It has only
to stay at 0. With 38 waves in the call and a relative tolerance of 1e-8 the run fails. 0.4.0 kept it at 0.

Promise: docs/cells.md: "A variable stays on a bound for as long as its rate leads outwards". No rate is NaN,
and nothing grows without bound.
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """
    std::array levels{0.0, 0.0};
    halo::integrate(levels, 8, [](const auto& y) { return std::array{%s * halo::sin(30 * y[1]) - 1, 1.0}; },
                    std::array{halo::Bounds{.lower = 0}, halo::Bounds{}},
                    {.relative = 1e-8, .absolute = 1e-12});
    self->value = levels[0];"""
    % (0.0 if CONTROL else 0.5),
    before="#include <halo/ode.hpp>",
)
got = run(source, 1)
if got.code == 1 and "integrate" in got.error:
    bug(f"the run gave {got}")
if got.code != 0:
    no_case(f"the run gave {got}")
(ok if got.last("total") == 0 else bug)(f"the stores add up to {got.last('total')}")
