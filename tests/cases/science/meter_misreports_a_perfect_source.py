"""A model in centimetres or metres has a cell hold its voxel at a saturation, with the clearance of 10^9 that
substances.md suggests; its meter tells it 4.8 times what the voxels got, or nothing, with exit 0.

Class: wrong answer
Promise: P184: what meters tell agents adds up to what the voxels lost, to rounding
"""

from _common import CONTROL, Failed, build, observe, verdict

model = build("perfect_source.cpp")
shares = []
for micrometre in [1] if CONTROL else [1e-3, 1e-4, 1e-6]:
    try:
        seen = observe(model, 20, micrometre=micrometre)
    except Failed as error:
        if CONTROL:
            verdict(True, f"the run fails: {error}")
        continue
    shares.append(seen["told"][-1] / seen["there"][-1])
verdict(
    any(abs(share - 1) > 1e-4 for share in shares),
    f"the meter tells {[round(share, 4) for share in shares]} times what the voxels got",
)
