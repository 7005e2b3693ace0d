"""`halo export --format csv --kinds K --out cells.csv` empties a file cells.messages.csv of the user's own,
though there was no earlier export.

Class: lost data
Promise: P45; docs/files.md: an export replaces the files "of an earlier export with the same --out", and "if
  another file would pass for a part of it ... it is refused"
"""

from pathlib import Path

from _common import CONTROL, Bug, halo, main


def case():
    halo("run", "cortex", "--set", "scale=0.02", "--seed", 1, "--steps", 5, "--threads", 1, "--dir", "run")
    own, text = (
        Path("cells.notes.csv" if CONTROL else "cells.messages.csv"),
        "gene,count\n" + "actb,12\n" * 1000,
    )
    own.write_text(text)
    done = halo("export", "run", "--format", "csv", "--kinds", "Soma", "--out", "cells.csv", check=False)
    assert done.returncode in (0, 2), done.stderr
    if not own.exists() or own.read_text() != text:
        raise Bug(f"exit {done.returncode}, and the user's {own} is now {own.exists() and own.read_text()!r}")
    return f"the user's file is unchanged (exit {done.returncode})"


main(case)
