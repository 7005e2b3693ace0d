"""A sweep's points have an index that is called "arm", and its `start` is a run on a cluster; every run is
refused, as if "arm" were a parameter.

Class: broken promise
Promise: python/README.md: "`points` takes any list of parameters ... `start` branches each from a saved step"
Cause: parameters_among (sweeps.py) takes every level of the index for a parameter if `halo describe` fails,
  as it does for a cluster's file, and for a model that refuses its own defaults.
"""

import pandas as pd
from _common import CONTROL, Bug, cluster, main

import halosim


def case():
    arms = pd.Index(["masks", "none"], name=None if CONTROL else "arm")
    points = pd.DataFrame({"infection": [0.05, 0.3]}, index=arms)
    with cluster() as file:
        outbreak = halosim.submit("epidemic", seed=1, steps=5, cluster=file).finish(False)
        try:
            result = halosim.sweep(start=outbreak, steps=8, points=points, at_once=1)
        except halosim.BadInput as error:
            raise Bug(f"the sweep is refused: {error}") from None
    assert result.point.values.tolist() == ["masks", "none"]
    return "each arm has its run"


main(case)
