"""A field is given as a list that has NaN, and infinity or a number above 9e15; the NaN silently becomes the
model's default.

Class: wrong answer
Promise: python/README.md: "NaN in a floating-point field is a value"
Cause: array_of (arrays.py) makes objects of such a list, and among objects NaN marks a gap.
"""

import math

from _common import CONTROL, HERE, bug, main, ok, started, write


def case():
    source = write(
        "panel.cpp", (HERE / "panel.cpp").read_text().replace("uint64_t barcode", "double barcode")
    )
    given = [math.nan, 5.0 if CONTROL else math.inf]
    run = started(source, {"Cell": {"x": [1, 2], "y": [1, 1], "barcode": given}})
    got = run.agents().sort_values("x").barcode.tolist()
    return ok("NaN has stayed") if math.isnan(got[0]) else bug(f"{given} has become {got}")


main(case)
