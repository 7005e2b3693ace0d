"""With `.smooth = true`, `integrate` misses the whole of a smooth dose that lasts 11% of the duration and
adds 1% to a level, which is 1,000 tolerances. The exit code is 0.

Promise: docs/cells.md: only "a pulse that is shorter than a tenth of the duration can be missed".
"""

from _lib import CONTROL, bug, colony, no_case, ok, run

source = colony(
    """
    const double half = 0.055, peak = self.uniform(half, 1 - half);
    const auto rates = [&](const auto& y) {
      const double z = (y[1] - peak) / half, w = std::max(1 - z * z, 0.0);
      return std::array{0.01 * 315 / 256 / half * w * w * w * w, 1.0};
    };
    const halo::Bounds free{.smooth = %s};
    std::array levels{1.0, 0.0};
    halo::integrate(levels, 1, rates, std::array{free, free});
    self->value = levels[0] < 1.001;"""
    % ("false" if CONTROL else "true"),
    before="#include <halo/ode.hpp>",
)
got = run(source, 5)
if got.code != 0:
    no_case(f"the run gave {got}")
missed = sum(got.observables["total"])
(bug if missed else ok)(f"{missed:.0f} of 3,000 calls miss over nine tenths of the dose")
