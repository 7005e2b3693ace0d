"""A first state has one of the model's fields in its index, as `groupby` leaves it, or among a Dataset's
coordinates; every cell gets the default instead, with no word.

Class: wrong answer
Promise: P46, P166. A table's named index is read, and a column that the model lacks is refused.
Cause: columns_in (labelled.py) passes on only the labels id, x, y and z, so the command never sees the rest.
"""

import pandas as pd
from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    spots = pd.DataFrame({"barcode": [7, 7, 9, 9], "x": [1, 2, 5, 6], "y": 1})
    cells = spots.groupby("barcode", as_index=not CONTROL).mean()
    wrong = []
    for form in (cells, cells.to_xarray()):
        try:
            got = started(HERE / "panel.cpp", {"Cell": form}).arrays()["barcode"].tolist()
        except Refused:
            if CONTROL:
                raise
            continue
        if got != [7, 9]:
            wrong.append(f"{got} from a {type(form).__name__}")
    return bug(f"the barcodes 7 and 9 are {' and '.join(wrong)}") if wrong else ok("no barcode is dropped")


main(case)
