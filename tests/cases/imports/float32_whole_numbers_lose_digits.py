"""Whole numbers above 2^24 in a float32 column or dataset have lost digits, and are imported with no word.

Class: wrong answer
Promise: P166 (a number that may have lost digits is refused)
"""

from _common import CONTROL, HERE, Refused, bug, main, ok, pd, started


def case():
    cells = pd.DataFrame({"x": [1, 2], "y": [1, 2], "barcode": [123456789, 123456790]})
    try:
        run = started(HERE / "tagged.cpp", {"Cell": cells.astype("float64" if CONTROL else "float32")})
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    got = run.agents().barcode.tolist()
    return ok("the barcodes are kept") if got == cells.barcode.tolist() else bug(f"the barcodes are {got}")


main(case)
