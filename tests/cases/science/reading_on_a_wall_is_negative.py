"""An agent that a closed far wall has stopped reads a negative concentration there, if the wall is held at
0.

Class: wrong answer
Promise: substances.md: "No concentration, rate or factor may be negative."
"""

from _common import CONTROL, build, observe, verdict

level = observe(build("probe_at_wall.cpp"), 3, side=300, voxels=15 if CONTROL else 14, x=400)["level"][-1]
verdict(level < 0, f"on the wall the agent reads {level:.3g}")
