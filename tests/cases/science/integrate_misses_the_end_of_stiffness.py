"""A ligand that binds fast is washed out for good; `integrate` keeps it bound for longer, and is wrong by
thousands of tolerances, with exit 0.

Class: wrong answer
Promise: cells.md: "It chooses its own sub-steps, and the equations may be stiff", within the tolerance
"""

import math

from _common import CONTROL, Failed, build, observe, verdict

model = build("fast_binding.cpp")
try:
    levels = [
        observe(model, 30 // minutes, minutes=minutes, on=1e3 if CONTROL else 1e5)["bound"][-1]
        for minutes in (6, 30)
    ]
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
right = math.exp(-0.2)
verdict(
    max(abs(level - right) for level in levels) > 1e-3,
    f"steps of 6 give {levels[0]:.4f}, and one of 30 gives {levels[1]:.4f}; right is {right:.4f}",
)
