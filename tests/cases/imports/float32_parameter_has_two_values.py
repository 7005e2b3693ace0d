"""A sweep's points are float32, as an optimiser's often are; the run of one point, made again with the very
same number, has another result.

Class: wrong answer
Promise: P1, P47
Cause: text_of (options.py) writes a float32 with its own shortest digits, which are those of another double.
Points, tables and arrays without dimensions are widened exactly.
"""

import pandas as pd
from _common import CONTROL, HERE, bug, main, ok

import halosim


def case():
    model = halosim.build(HERE / "staged.cpp", "staged.so")
    points = pd.DataFrame({"growth": [0.1]}, dtype="float64" if CONTROL else "float32")
    swept = halosim.sweep(model, seeds=[1], steps=1, points=points).mass.item()
    again = halosim.observe(model, seed=1, steps=1, parameters={"growth": points.growth[0]}, threads=1).mass[
        1
    ]
    return ok("both agree") if swept == again else bug(f"the sweep has {swept}, and the same run {again}")


main(case)
