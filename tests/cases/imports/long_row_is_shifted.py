"""One row has a value too many, from a barcode written 1,200, and its last cell is empty. It is imported
with its values shifted. With that cell filled it is refused.

Class: wrong answer
Promise: P46, P167 (the reader guesses nothing)
"""

from _common import CONTROL, HERE, Refused, bug, imported, main, ok, write


def case():
    write("cells.csv", f"x,y,barcode,level\n1,1,900,4\n2,2,{'1200' if CONTROL else '1,200'},\n")
    try:
        got = imported(HERE / "tagged.cpp", "cells.csv").loc[1, ["barcode", "level"]].tolist()
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    return (
        ok("the row is read as meant")
        if got == [1200, 1]
        else bug(f"5 values for 4 columns gave barcode, level = {got}")
    )


main(case)
