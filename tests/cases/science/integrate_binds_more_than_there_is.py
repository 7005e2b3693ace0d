"""A ligand is supplied, and binds fast by mass action; `integrate` has 30 of 28.5 receptors bound, with
exit 0.

Class: wrong answer
Promise: cells.md: "It chooses its own sub-steps, and the equations may be stiff", within the tolerance
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("fast_binding.cpp")
try:
    bound = observe(model, 1, washout=False, on=1e5 if CONTROL else 1e7)["bound"][-1]
except Failed as error:
    verdict(True, f"a sound system fails: {error}")
verdict(abs(bound - 28.5) > 0.01, f"{bound:.4f} of 28.5 receptors are bound")
