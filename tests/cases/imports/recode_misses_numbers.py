"""`--recode phase:1=resting` passes over a 1 that the file spells 1.0, so the cell gets the model's value 1
instead.

Class: wrong answer
Promise: docs/import.md: "A whole number may be written `7.0`"; --recode "reads a value as another, such as
  ... an enum's name"
"""

import numpy as np
from _common import CONTROL, DISH, Refused, bug, imported, main, ok, pd


def case():
    phase = pd.Series([1, 2, None], dtype="Int64" if CONTROL else None)
    pd.DataFrame({"x": [1, 2, 3], "y": 1, "phase": phase}).to_csv("pandas.csv", index=False)
    form = {"fmt": "%d"} if CONTROL else {}
    np.savetxt("numpy.csv", [[1, 1, 1], [2, 1, 2]], delimiter=",", header="x,y,phase", comments="", **form)
    wrong = []
    for file in ("pandas.csv", "numpy.csv"):
        try:
            cells = imported(DISH, file, "--recode=phase:1=resting", "--recode=phase:2=growing")
        except Refused:
            assert not CONTROL
            continue
        if list(cells.phase[:2]) != ["resting", "growing"]:
            wrong.append(f"{file} gives {list(cells.phase[:2])}")
    return (
        bug(f"{'; '.join(wrong)}, for resting and growing")
        if wrong
        else ok("the codes are recoded, or refused")
    )


main(case)
