"""A CSV file that numpy.savetxt wrote with a header, which begins "# x,y,type", is refused.

Class: broken promise
Promise: docs/import.md, "Text as people save it"
"""

import numpy as np
from _common import CONTROL, DISH, Refused, bug, imported, main, ok


def case():
    form = {"delimiter": ","} | ({"comments": ""} if CONTROL else {})
    np.savetxt("cells.csv", [[1, 2, 3]], header="x,y,type", **form)
    np.savetxt("sizes.csv", [[25, 1, 2]], header="diameter,x,y", **form)
    wrong = []
    try:
        assert imported(DISH, "cells.csv")[["x", "y", "type"]].values.tolist() == [[1, 2, 3]]
    except Refused as error:
        wrong.append(str(error))
    if (diameter := imported(DISH, "sizes.csv", "--ignore-unknown").diameter[0]) != 25:
        wrong.append(f"with --ignore-unknown a diameter of 25 is imported as {diameter}")
    return bug("; ".join(wrong)) if wrong else ok("both files are read")


main(case)
