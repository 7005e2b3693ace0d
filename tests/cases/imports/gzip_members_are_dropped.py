"""A .csv.gz of several members, as pandas's mode="a", bgzip and `cat a.gz b.gz` make, has one bit flipped at
the start of its second member. The import silently takes only the first member's rows, with exit 0. Plain
rows appended with >> go the same way.

Class: wrong answer
Promise: P46 (a bad import is refused), P167. Damage elsewhere in the file is refused; pandas refuses this
  too.
"""

import gzip
from pathlib import Path

from _common import CONTROL, HERE, Refused, bug, imported, main, ok


def case():
    second = bytearray(gzip.compress(b"3,3\n4,4\n"))
    second[0] ^= not CONTROL
    Path("cells.csv.gz").write_bytes(gzip.compress(b"x,y\n1,1\n2,2\n") + second)
    try:
        count = len(imported(HERE / "tagged.cpp", "cells.csv.gz"))
    except Refused as refusal:
        if CONTROL:
            raise
        return ok(f"refused: {refusal}")
    return ok("all rows are read") if count == 4 else bug(f"{count} agents of 4 were imported")


main(case)
