"""An export with --table replaces an earlier export's main file, and leaves that export's lines, grids and
provenance beside it.

Class: wrong answer
Promise: docs/files.md: "The files of an export are all of one step. It replaces those of an earlier export
  with the same --out ... If another file would pass for a part of it ... it is refused"
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main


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
        "--keep",
        10,
        "--frames",
        "every=10",
        "--threads",
        2,
        "--dir",
        "run",
    )
    stale = []
    for format in ("vtkhdf", "csv"):
        out = Path(format, "t." + format)
        halo("export", "run", "--format", format, "--out", out)
        before = {file: file.read_bytes() for file in out.parent.iterdir()}
        table = [] if CONTROL else ["--table", "frames"]
        done = halo("export", "run", *table, "--step", 10, "--format", format, "--out", out, check=False)
        assert done.returncode in (0, 2), done.stderr
        if out.read_bytes() != before[out]:
            stale += [
                file.name
                for file, old in before.items()
                if file.exists() and file.read_bytes() == old and "messages" not in file.name
            ]
    if stale:
        raise Bug(f"beside the agents of step 10 lie these files of step 40: {', '.join(sorted(stale))}")
    return "no file of step 40 is beside one of step 10"


main(case)
