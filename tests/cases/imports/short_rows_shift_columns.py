"""A file whose first line has one cell more than its rows is now taken, and its columns get their
neighbours' values.

Class: wrong answer (new: 0.2.0 refuses both, "it has 3 values for 4 columns")
Promise: P167, docs/import.md: the reader "guesses nothing"; P46
"""

from _common import CONTROL, PROBE, Refused, bug, imported, main, ok, write


def case():
    mark, time = ("# ", '"time (h, from seeding)"') if CONTROL else ("#\t", "time (h, from seeding)")
    wrong = []
    for text in (
        f"{mark}oxygen\tglucose\tph\n1\t2\t7\n3\t4\t7\n",
        f"{time},oxygen,glucose,ph\n0,1,2,7\n1,3,4,7\n",
    ):
        write("hours.txt", text)
        try:
            probe = imported(
                PROBE, write("probe.csv", "x,y,z\n1,1,1\n"), "--set", "hours=@hours.txt", steps=1
            )
        except Refused:
            assert not CONTROL
            continue
        if probe.oxygen[0] != 1:
            wrong.append(f"under {text.splitlines()[0]!r}, oxygen 1 came in as {probe.oxygen[0]}")
    return bug("; ".join(wrong)) if wrong else ok("no column was shifted")


main(case)
