"""A drug decays to nothing, and induces a protein by Hill's law with a power of 1.2; `integrate` moves the
drug from 0 to -1e-17, where the power is NaN, and fails the step.

Class: broken promise
Promise: P187: "halo::integrate solves stiff equations"
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("at_zero.cpp")
failed = []
for clearance in [4, 6, 8, 10, 15, 20, 30]:
    try:
        observe(model, 3, system="drug", first=2, a=clearance, b=1 if CONTROL else 1.2)
    except Failed:
        failed.append(clearance)
verdict(bool(failed), f"a sound system fails with {len(failed)} of 7 clearances: {failed}")
