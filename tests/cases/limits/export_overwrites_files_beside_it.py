"""An export to a new name silently replaces files of the user's that --out did not name, and that no export
wrote.

Class: lost data
Promise: P45 ("No command overwrites or deletes a user's file ... unasked"). docs/files.md allows it only for
  "those of an earlier export with the same --out"
"""

from pathlib import Path

from _limits import CONTROL, ONE, halo, main


def case():
    halo("run", "clustering", "--seed=1", "--steps=0", *ONE, "--dir=run")
    own = {
        Path("cells.provenance.json"): '{"microscope": 2}\n',
        Path("cells.grids.csv"): "plate,well,count\n1,A1,40\n",
    }
    for path, text in own.items():
        path.write_text(text)
    export = halo(
        "export",
        "run",
        "--format=csv",
        "--out",
        "other.csv" if CONTROL else "cells.csv",
        code=0 if CONTROL else None,
    )
    lost = [str(path) for path, text in own.items() if not path.exists() or path.read_text() != text]
    return (
        f"BUG: export ended with {export.code}, and replaced {lost}"
        if lost
        else "ok: the user's files are as they were"
    )


main(case)
