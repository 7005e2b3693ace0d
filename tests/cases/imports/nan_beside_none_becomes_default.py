"""A FirstState's list has None for one agent and NaN for another; the NaN silently becomes the model's
default too.

Class: wrong answer
Promise: P166, P47; python/README.md: "NaN in a floating-point field is a value"; FirstState: a value that is
  None is left out
"""

import numpy as np
from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    level = np.ma.array([0, np.nan, 3], mask=[1, 0, 0]) if CONTROL else [None, np.nan, 3]
    try:
        run = started(HERE / "tagged.cpp", {"Cell": {"x": [1, 2, 3], "y": [1, 2, 3], "level": level}})
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    got = run.agents().level.tolist()
    return (
        ok("NaN is kept")
        if np.array_equal(got, [1, np.nan, 3], equal_nan=True)
        else bug(f"the levels are {got}")
    )


main(case)
