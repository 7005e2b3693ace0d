"""A sweep's `points` have a parameter in their index, as `set_index` and `groupby` leave it; every run gets
the model's default, and the result is labelled with the values that were not used.

Class: wrong answer
Promise: P47, P193. A table's and a first state's named index are read as columns.
Cause: points_in (sweeps.py) takes the parameters from `to_dict("records")`, and the index only for labels.
"""

from _common import CONTROL, Bug, main


def case():
    import pandas as pd

    import halosim

    table = pd.DataFrame({"infection": [0.0, 0.9], "speed": [2, 2]})
    try:
        points = table if CONTROL else table.set_index("infection")
        runs = halosim.sweep("epidemic", seeds=[1], steps=30, points=points, at_once=1)
    except halosim.BadInput as refusal:
        if CONTROL:
            raise
        return f"refused: {refusal}"
    got = runs.infected.sel(step=30, seed=1).values.tolist()
    right = [
        float(halosim.observe("epidemic", seed=1, steps=30, parameters=row, threads=1).infected[30])
        for row in table.to_dict("records")
    ]
    if got != right:
        raise Bug(f"the points {runs.point.values.tolist()} have {got} infected, and should have {right}")
    return "each point has its own result"


main(case)
