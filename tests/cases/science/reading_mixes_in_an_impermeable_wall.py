"""A cell beside an impermeable region reads a mix of the tissue's concentration and that inside the wall,
and a gradient where there is none.

Class: wrong answer
Promise: substances.md: "Nothing crosses an impermeable wall"; `relative_diffusion` "0 lets nothing through"
"""

from _common import CONTROL, build, observe, verdict

run = observe(build("probe_at_wall.cpp"), 10, bone=True, x=1 if CONTROL else 99)
level, slope = run["level"][-1], run["slope"][-1]
verdict(
    abs(level - 1) > 0.01 or abs(slope) > 1e-3,
    (
        f"in tissue that holds 1 everywhere, a cell 1 from a wall reads {level:.4g} and a gradient of "
        f"{slope:.4g}"
    ),
)
