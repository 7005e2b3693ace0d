"""A field of two vectors is given as np.stack([heads, tails], axis=-1), of the shape (n, 3, 2); it is taken
as (n, 2, 3), which mixes the axes of both, with no word.

Class: wrong answer
Promise: P46 (a bad import is refused), P166. A grid with its axes in the wrong order is refused.
"""

import numpy as np
from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    ends = np.stack([[[1.0, 2, 3]], [[4.0, 5, 6]]], axis=1 if CONTROL else -1)
    try:
        run = started(HERE / "tagged.cpp", {"Cell": {"x": [1], "y": [1], "ends": ends}})
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    got = run.arrays()["ends"].reshape(2, 3).tolist()
    return ok("both vectors are kept") if got == [[1, 2, 3], [4, 5, 6]] else bug(f"the ends are {got}")


main(case)
