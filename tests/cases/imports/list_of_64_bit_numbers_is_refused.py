"""A first state has 64-bit barcodes or ids in a plain list, as `to_dict("list")` gives them; halosim itself
turns them into floating-point numbers, and then refuses them for having lost digits.

Class: broken promise
Promise: P166, P192
Cause: array_of (arrays.py) lets NumPy choose the type, which is float64 for numbers on both sides of 2^63.
"""

import numpy as np
from _common import CONTROL, HERE, Refused, bug, main, ok, started

BARCODES = [5, 2**63 + 1]


def case():
    barcodes = np.array(BARCODES, np.uint64) if CONTROL else BARCODES
    try:
        run = started(HERE / "panel.cpp", {"Cell": {"x": [1, 2], "y": [1, 2], "barcode": barcodes}})
    except Refused as refusal:
        return bug(f"refused: {refusal}")
    got = run.arrays()["barcode"].tolist()
    return ok("the barcodes are kept") if got == BARCODES else bug(f"the barcodes are {got}")


main(case)
