"""A first state with a negative concentration of a substance, as a measured map has after its background is
subtracted, is accepted. Cells read it, and the first step then makes mass out of nothing, with exit 0.

Class: wrong answer
Promise: P8 (substances conserve mass), P46 (a bad import is refused); docs/substances.md: "No concentration,
  rate or factor may be negative"
"""

import numpy as np
from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    oxygen = np.ones((4, 4, 1))
    oxygen[0, 0] = 10 if CONTROL else -10
    try:
        run = started(HERE / "post.cpp", {"Cell": {"x": [5], "y": [5]}}, {"oxygen": oxygen}, steps=1)
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    after = float(run.grid("oxygen").sum())
    if abs(after / oxygen.sum() - 1) > 1e-3:
        return bug(
            f"the sum went from {oxygen.sum()} to {after:.2f}, and the cell read {run.agents().oxygen[0]}"
        )
    return ok("the mass is conserved")


main(case)
