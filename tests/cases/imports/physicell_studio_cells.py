"""The cells.csv that PhysiCell Studio saves, whose header names eight columns and whose rows fill four, is
refused.

Class: broken promise
Promise: docs/import.md, "Other programs' files", and docs/from-physicell.md: `cells.csv` goes to `--import`
"""

from _common import CONTROL, Refused, bug, imported, main, ok, write

RECIPE = ["--set=side=200", "--origin=-100,-100,-100", "--kind-column=type"]
RECIPE += ["--recode=type:cancer=Tumour", "--recode=type:CD8 T cell=Immune"]


def case():
    header = "x,y,z,type" + ("" if CONTROL else ",volume,cycle entry,custom:GFP,custom:sample")
    write("cells.csv", header + "\n-20.5,3.25,0.0,cancer\n14.0,-8.5,0.0,CD8 T cell\n")
    for more in ([], ["--ignore-unknown"]):
        try:
            cells = imported("spheroid", "cells.csv", *RECIPE, *more)
        except Refused as error:
            refusal = str(error)
            continue
        assert list(cells.kind) == ["Tumour", "Immune"] and list(cells.x) == [79.5, 114]
        return ok("both cells are imported")
    return ok("the refusal names the way in") if "--columns" in refusal else bug(refusal)


main(case)
