"""An enum in an export's messages silently changes its meaning in a model that numbers it otherwise.

Class: wrong answer (0.2.0 has it too; mended only for agents' fields)
Promise: docs/import.md: an export "whose enums have other numbers" is refused, "unless it has their names";
  P83
"""

from _common import CONTROL, HERE, Refused, bug, halo, imported, main, ok, write


def case():
    source = (HERE / "signals.cpp").read_text()
    halo("run", write("first.cpp", source), "--seed=1", "--steps=3", "--threads=1", "--dir", "first")
    halo("export", "first", "--format=csv", *(["--labels"] if CONTROL else []), "--out", "t.csv")
    write("second.cpp", source.replace("{ grow, die }", "{ die, grow }"))
    try:
        cells = imported("second.cpp", "t.csv", "--from-step=3", steps=4)
    except Refused as refusal:
        assert not CONTROL and "compile" not in str(refusal)
        return ok(f"refused: {refusal}")
    if doomed := cells.doomed.sum():
        return bug(
            f"{doomed} orders to grow were read as orders to die; warned: {'Warning' in cells.attrs['said']}"
        )
    return ok("the orders kept their meaning")


main(case)
