"""A byte-for-byte copy of a Python model under another name counts as an edited model.

Promise: docs/commands.md, "The same run": the files' names and folders do not count. docs/archives.md: a
copy of the same source makes no branch
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, halo, last_line, main


def case():
    copy = Path("published", "colony.py" if CONTROL else "supplement_1.py")
    copy.parent.mkdir()
    for file in (Path("colony.py"), copy):
        file.write_text(COLONY)
    Path("cells.csv").write_text("x,y\n1,1\n2,2\n")
    same = ["--seed", 1, "--steps", 10, "--import", "cells.csv", "--threads", 1, "--dir", "origin"]
    halo("run", "colony.py", *same)
    tries = {
        "--reuse": halo("run", copy, *same, "--reuse", check=False),
        "--from": halo(
            "run", copy, "--from", "origin", "--steps", 20, "--threads", 1, "--dir", "later", check=False
        ),
    }
    if refused := [
        f"{how}: {last_line(done.stderr)[:110]}" for how, done in tries.items() if done.returncode != 0
    ]:
        raise Bug("; ".join(refused))
    return "the copy is the same model"


main(case)
