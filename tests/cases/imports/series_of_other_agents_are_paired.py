"""A first state joins Series that are indexed by id, of two steps between which one cell died and one was
born; the ids are dropped and the rows paired by place, so cells get each other's values, with no word.

Class: wrong answer
Promise: P46, P166; python/README.md: "Of an index or a Dataset's coordinates, `id` ... are read"
Cause: shared_index (labelled.py) refuses only indexes with equal sets of labels, and ignores all others.
"""

import pandas as pd
from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    ids = pd.Index([11, 12, 13, 14], name="id")
    later = ids if CONTROL else pd.Index([12, 13, 14, 15], name="id")
    cells = {"x": ids.to_series(), "y": ids.to_series(), "barcode": later.to_series()}
    try:
        got = started(HERE / "panel.cpp", {"Cell": cells}).arrays()
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    numbers, x, barcodes = got["id"][:, 1], got["position"][:, 0], got["barcode"]
    if (numbers != x).any() or ((barcodes != x) & (barcodes != 0)).any():
        return bug(f"the cells {list(ids)} have the ids {numbers} and the barcodes of {barcodes}")
    return ok("each cell has its own id and barcode")


main(case)
