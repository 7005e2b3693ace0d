"""Once a user has set one cell of an export by an enum's name, all its other numbers silently change their
meaning.

Class: wrong answer (0.2.0 has it too, with or without that cell)
Promise: docs/import.md: an export "whose enums have other numbers" is refused, "unless it has their names"
"""

from pathlib import Path

from _common import CONTROL, DISH, Refused, bug, halo, imported, main, ok, pd, write


def case():
    write("a.csv", "x,y,phase\n1,1,growing\n2,2,growing\n3,3,growing\n")
    halo("run", DISH, "--seed=1", "--steps=0", "--threads=1", "--dir", "first", "--import", "a.csv")
    halo("export", "first", "--format=csv", "--out", "t.csv")
    table = pd.read_csv("t.csv", dtype=str)
    table.loc[0, "phase"] = "3" if CONTROL else "dead"
    table.to_csv("t.csv", index=False)
    write("second.cpp", Path(DISH).read_text().replace("resting, growing", "growing, resting"))
    try:
        phases = sorted(imported("second.cpp", "t.csv").phase)
    except Refused as refusal:
        return ok(f"refused: {refusal}")
    return (
        ok("the phases are kept")
        if phases == ["dead", "growing", "growing"]
        else bug(f"dead, growing, growing came in as {phases}")
    )


main(case)
