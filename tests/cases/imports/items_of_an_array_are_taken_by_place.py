"""An array field is given as a DataFrame whose columns are sorted as text, genes.0, genes.1, genes.10; their
labels are ignored, and ten of twelve genes get another's value, with no word.

Class: wrong answer
Promise: P166 (names match in any order). The columns x, y and z of a vector are read by their labels.
Cause: in_order_of_axes (labelled.py) knows only the labels of a single vector.
"""

import pandas as pd
from _common import CONTROL, HERE, Refused, bug, main, ok, started


def case():
    genes = pd.DataFrame({f"genes.{number}": [float(number)] for number in range(12)})
    genes = genes if CONTROL else genes.sort_index(axis=1)  # as `pivot` and `unstack` leave them
    try:
        run = started(HERE / "panel.cpp", {"Cell": {"x": [1], "y": [1], "genes": genes}})
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    got = run.arrays()["genes"][0].tolist()
    return ok("each gene has its value") if got == list(range(12)) else bug(f"genes 0 to 11 are {got}")


main(case)
