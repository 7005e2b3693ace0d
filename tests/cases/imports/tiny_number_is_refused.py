"""A CSV file with 1e-50 in a column that the model holds as a float is refused, though HDF5 and Python take
it as 0.

Class: broken promise
Promise: docs/import.md: "The same rules hold for both formats, and for Python's arrays and frames"
"""

from _common import CONTROL, DISH, Refused, bug, imported, main, ok, pd, started


def case():
    cells = pd.DataFrame({"x": [1, 2], "y": [1, 2], "level": [0.5, 1e-30 if CONTROL else 1e-50]})
    cells.to_csv("cells.csv", index=False)
    try:
        levels = imported(DISH, "cells.csv").level
    except Refused as error:
        return bug(f"Python gives {list(started(DISH, {'Cell': cells}).agents().level)}, and CSV: {error}")
    assert levels[0] == 0.5 and levels[1] < 1e-29
    return ok("the number is rounded")


main(case)
