"""Lowering Oxygen's `necrosis_starts` to 2, or making both thresholds equal for a sharp one, kills every
cell that has plenty of oxygen.

Class: wrong answer
Promise: from-physicell.md: `Oxygen::cues` is update_cell_and_death_parameters_O2_based; spheroid's README:
  "Below 5 it becomes necrotic"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("breathing.cpp")
assert observe(model, 3)["lowest"][-1] > 30
dead = {}
for name, value in (
    {"necrosis_starts": 3, "necrosis_saturates": 4.9}.items()
    if CONTROL
    else {"necrosis_starts": 2, "necrosis_saturates": 5}.items()
):
    try:
        dead[f"{name}={value}"] = observe(model, 3, **{name: value})["necrotic"][-1]
    except Failed:
        assert not CONTROL
verdict(any(dead.values()), f"necrotic cells of 43 at 37.8 mmHg, where the setting was not refused: {dead}")
