"""--recode cannot name a column that has a colon, such as PhysiCell's `custom:NAME` or QuPath's `Nucleus:
NAME`.

Class: broken promise
Promise: docs/import.md, "Other programs' files": the options "name columns as the file does"
"""

from _common import CONTROL, DISH, Refused, bug, imported, main, ok, write


def case():
    column = "custom_state" if CONTROL else "custom:state"
    write("cells.csv", f"x,y,{column}\n1,1,Q\n2,2,M\n")
    refusals = []
    for name in (column, "phase"):
        try:
            codes = [f"--recode={name}:Q=resting", f"--recode={name}:M=dividing"]
            assert list(imported(DISH, "cells.csv", f"--rename={column}=phase", *codes).phase) == [
                "resting",
                "dividing",
            ]
            return ok("the column is recoded")
        except Refused as error:
            refusals.append(str(error))
    return bug("; ".join(refusals))


main(case)
