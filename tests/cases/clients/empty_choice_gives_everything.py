"""In Python an empty list of kinds or fields chooses all of them, in `table`, `export` and the option
`frames`.

Class: wrong answer
Promise: P87 (exactly the chosen part); `agents(fields=[])` and `table(fields=[])` do give no fields
"""

import contextlib

from _common import CONTROL, HERE, Bug, main


def case():
    import pandas as pd

    import halosim

    kinds, fields = (["Mature"], ["id"]) if CONTROL else ([], [])
    run, faults = halosim.run(HERE / "clones.cpp", seed=1, steps=10, frames=10, threads=1), []
    with contextlib.suppress(halosim.BadInput):
        if stems := (run.table("frames", kinds=kinds)["kind"] == "Stem").sum():
            faults.append(f"table(kinds=[]) has {stems} rows of Stem")
    with contextlib.suppress(halosim.BadInput):
        run.export("kinds.csv", "csv", kinds=kinds)
        if stems := (pd.read_csv("kinds.csv")["kind"] == "Stem").sum():
            faults.append(f"export(kinds=[]) has {stems}")
    with contextlib.suppress(halosim.BadInput):
        run.export("fields.csv", "csv", fields=fields)
        if "barcode" in pd.read_csv("fields.csv"):
            faults.append("export(fields=[]) has the field barcode")
    with contextlib.suppress(halosim.BadInput):
        film = halosim.run(
            HERE / "clones.cpp", seed=1, steps=10, frames={"every": 5, "kinds": kinds}, threads=1
        )
        if stems := (film.table("frames")["kind"] == "Stem").sum():
            faults.append(f"frames of no kinds have {stems}")
    if faults:
        raise Bug("; ".join(faults))
    return "nothing came that was not chosen"


main(case)
