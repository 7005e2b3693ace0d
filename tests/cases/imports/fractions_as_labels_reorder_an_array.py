"""An array field is given as a DataFrame whose columns are the doses 0.1, 0.25, 0.5 and 0.75, in that order;
the values for 0.25 and 0.5 change places, with no word.

Class: wrong answer
Promise: import.md: the first state has the values that were given
Cause: stem_and_place (labelled.py) takes the digits after a decimal point for a place in the array, so 0.5 is
  item 5 of "0", and 0.25 is item 25.
"""

import pandas as pd
from _common import CONTROL, HERE, bug, main, ok, started, write


def case():
    source = write("panel.cpp", (HERE / "panel.cpp").read_text().replace("float, 12", "float, 4"))
    responses = pd.DataFrame(
        [[1.0, 2, 3, 4]], columns=[10, 25, 50, 75] if CONTROL else [0.1, 0.25, 0.5, 0.75]
    )
    run = started(source, {"Cell": {"x": [1], "y": [1], "genes": responses}})
    got = run.arrays()["genes"][0].tolist()
    return ok("each item has its value") if got == [1, 2, 3, 4] else bug(f"1, 2, 3, 4 have become {got}")


main(case)
