"""A VTKHDF grid or an SWC tree that the user has edited is replaced by the next export, and the grid is
deleted by one with --table.

Class: lost data (0.2.0 replaces them too; the deletion is new)
Promise: docs/files.md: "Beside --out, only a file whose content shows that an export wrote it is replaced:
  grids that you have edited are not."
"""

from pathlib import Path

import h5py
from _common import CONTROL, Bug, halo, main


def edit(out):
    if out.suffix == ".vtkhdf":
        with h5py.File(file := out.with_name("t.grid.cue.vtkhdf"), "r+") as grid:
            grid["VTKHDF/PointData/cue"][...] = 7
            grid["notes"] = "measured by hand"
        return file
    file = min(out.iterdir()) if out.is_dir() else out.with_name("t.grids.csv")
    file.write_text(file.read_text() + ("9999 3 1 2 3 0.5 1\n" if out.is_dir() else "cue,0,0,0,7\n"))
    return file


def case():
    halo(
        "run",
        "cortex",
        "--set",
        "scale=0.02",
        "--seed",
        1,
        "--steps",
        40,
        "--frames",
        "every=10",
        "--threads",
        2,
        "--dir",
        "run",
    )
    first, lost = "csv" if CONTROL else "vtkhdf", []
    for number, (format, more) in enumerate(
        [(first, []), (first, ["--table=frames"])] + ([] if CONTROL else [("swc", [])])
    ):
        words = ["export", "run", "--format", format, "--out", out := Path(str(number), "t." + format)]
        halo(*words)
        edited = (file := edit(out)).read_bytes()
        done = halo(*words, *more, check=False)
        assert done.returncode in (0, 2), done.stderr
        if not file.exists() or file.read_bytes() != edited:
            lost.append(f"{file.name} was {'replaced' if file.exists() else 'deleted'}")
    if lost:
        raise Bug("the edited " + "; ".join(lost))
    return "the edited files stay"


main(case)
