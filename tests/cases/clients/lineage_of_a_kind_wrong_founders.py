"""`run.lineage("Mature")` gives other founders and generations than `run.lineage()` gives for the same
cells.

Class: wrong answer
Promise: P47, P95; Run.lineage: "the `founder` of its family, and its `generation` ... What is not known is
  missing"
"""

import csv
from pathlib import Path

from _common import CONTROL, HERE, Bug, main


def case():
    import pandas as pd

    import halosim

    run = halosim.run(HERE / "clones.cpp", seed=1, steps=20, lineage=True, threads=1)
    run.export("births.csv", "csv", table="births")
    births = list(csv.DictReader(Path("births.csv").read_text().splitlines()))
    parents = {row["id"]: row["parent"] for row in births}
    family = run.lineage(None if CONTROL else "Mature")
    mature, wrong = [row["id"] for row in births if row["kind"] == "Mature"], []
    for id in mature:
        founder, generation = id, 0
        while founder in parents:
            founder, generation = parents[founder], generation + 1
        row = family.loc[id]
        if any(
            not pd.isna(row[name]) and row[name] != true
            for name, true in (("founder", founder), ("generation", generation))
        ):
            wrong.append((generation, row["generation"]))
    if wrong:
        raise Bug(
            f"{len(wrong)} of {len(mature)} cells have a wrong founder; one of generation "
            f"{max(wrong)[0]} is given {max(wrong)[1]}"
        )
    return f"none of {len(mature)} cells has a wrong founder or generation"


main(case)
