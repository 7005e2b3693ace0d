"""A 64-bit parameter is given 2^53 + 1, which is beyond its range; the run takes 2^53, with exit code 0.

Class: wrong answer
Promise: P30 (bad input is refused and named); P47
Cause: parse_value (parameters.cpp) rounds the text to a double before it checks a range that ends at 2^53.
"""

from _common import CONTROL, HERE, Refused, bug, halo, main, ok

import halosim

BARCODE = 2**53 + (-1 if CONTROL else 1)


def case():
    try:
        halo("run", HERE / "staged.cpp", "--seed=1", "--steps=0", f"--set=barcode={BARCODE}", "--dir=run")
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    got = int(halosim.open_run("run").arrays()["barcode"][0])
    return ok("the number is kept") if got == BARCODE else bug(f"{BARCODE} has become {got}")


main(case)
