"""`spheroid` is given a `therapy_radius` below its `first_radius`, to treat at once; immune cells appear all
through the tumour.

Class: wrong answer
Promise: models/spheroid/README.md: `immune_cells`: "Those that would land in the tumour are left out."
"""

import math

from _common import CONTROL, Failed, agents, observe, verdict

observe("spheroid", 1, side=600, first_radius=150)
try:
    rows = agents("spheroid", 62, side=600, first_radius=150, therapy_radius=140 if CONTROL else 0)
except Failed as error:
    verdict(False, f"refused: {error}")
depths = [
    math.dist([float(row[axis]) for axis in "xyz"], [300] * 3) for row in rows if row["kind"] == "Immune"
]
assert depths, "the therapy did not begin"
inside = sum(depth < 130 for depth in depths)
verdict(
    inside > 0,
    f"{inside} of {len(depths)} immune cells start within 130 of the centre of a tumour of radius 150",
)
