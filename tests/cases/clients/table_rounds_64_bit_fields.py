"""`run.table("frames")` gives a 64-bit whole-number field rounded to 53 bits, if another kind lacks that
field.

Class: wrong answer
Promise: P47, P95 (the rows are the reference's); table_in: "With the rows and columns of the CSV file"
"""

import csv
from pathlib import Path

from _common import CONTROL, HERE, Bug, main


def case():
    import halosim

    run = halosim.run(HERE / "clones.cpp", seed=1, steps=10, frames=10, threads=1)
    run.export("frame.csv", "csv", table="frames", step=10)
    truth = {
        row["id"]: int(row["barcode"])
        for row in csv.DictReader(Path("frame.csv").read_text().splitlines())
        if row["kind"] == "Stem"
    }
    table = run.table("frames", first_step=10, kinds="Stem" if CONTROL else None)
    stems = table[table["kind"] == "Stem"]
    given = {id: int(barcode) for id, barcode in zip(stems["id"], stems["barcode"], strict=False)}
    assert truth and given.keys() == truth.keys()
    if wrong := [id for id in truth if given[id] != truth[id]]:
        raise Bug(
            f"{len(wrong)} of {len(truth)} barcodes are wrong, such as {given[wrong[0]]} for "
            f"{truth[wrong[0]]}"
        )
    return f"all {len(truth)} barcodes are exact"


main(case)
