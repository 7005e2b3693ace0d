"""Two strains, whose rates have their sum below the line, are killed down to 10^-65 and then grow again. They
stay at 10^-60 for ever, with exit 0. They used to fill their niche again, as they should.

Class: wrong answer
Promise: P187; cells.md says only that such variables "stop falling near 10^-60"
Cause: OdeSteps in include/halo/ode.hpp sets every small rate of a variable that `rests_` to 0, even one that
  leads away from 0.
"""

from _common import CONTROL, build, observe, verdict

load = observe(build("regrowth.cpp"), 150, kill=4 if CONTROL else 5)["load"][-1]
verdict(abs(load - 1) > 0.01, f"120 steps after the antibiotic the load is {load:.3g}; right is 1")
