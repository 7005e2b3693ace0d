"""--skip-lines is not applied to the grids' file, and the refusal advises giving --skip-lines.

Class: broken promise
Promise: docs/import.md, of --separator, --decimal-comma and --skip-lines: "These options hold for every CSV
  file of the command"
"""

from _common import CONTROL, HALO, PROBE, Refused, bug, imported, main, ok, write


def case():
    title = "" if CONTROL else "Day 3\n"
    write("cells.csv", title + "x,y,z\n1,1,1\n")
    write("cells.grids.csv", title + "voxel.0,voxel.1,voxel.2,value\n1,1,1,5\n")
    try:
        imported(PROBE, "cells.csv", *([] if CONTROL else ["--skip-lines=1"]))
    except Refused as error:
        is_promised = (
            "hold for every CSV file of the command:" in (HALO.parents[2] / "docs/import.md").read_text()
        )
        return bug(error) if is_promised or "give --skip-lines" in str(error) else ok(f"refused: {error}")
    return ok("both files are read")


main(case)
