"""With a flat world and an --origin whose Z is not 0, an import advises "--ignore that column", which
changes nothing.

Class: broken promise
Promise: P46; docs/import.md: "a flat axis needs no column", and a mistake gets a message with its column
"""

from _common import CONTROL, DISH, Refused, bug, imported, main, ok, write


def case():
    write("cells.csv", "x,y,z\n-20,5,0\n")
    origin = f"--origin=-50,-50,{0 if CONTROL else -10}"
    for more in ([], ["--ignore=z"]):
        try:
            assert imported(DISH, "cells.csv", origin, *more)[["x", "y", "z"]].values.tolist() == [
                [30, 55, 0]
            ]
            return ok("the cell is imported")
        except Refused as error:
            refusal = str(error).split("halo: ")[-1]
        if "origin" in refusal:
            return ok(f"the refusal names the origin: {refusal}")
    return bug(f"with --ignore z, as advised: {refusal}")


main(case)
