"""A line of comment that is added to a Python model counts as an edit of its rules, so going on from its
run is refused.

Promise: docs/archives.md, "Changes that concern the past": an edit passes if "the machine code is the
same, as after an edit of a comment"
"""

from pathlib import Path

from _common import COLONY, CONTROL, Bug, edit, halo, last_line, main


def case():
    Path("colony.py").write_text(COLONY)
    Path("cells.csv").write_text("x,y\n1,1\n2,2\n")
    halo(
        "run",
        "colony.py",
        "--seed",
        1,
        "--steps",
        10,
        "--import",
        "cells.csv",
        "--threads",
        1,
        "--dir",
        "origin",
    )
    edit(
        "colony.py", "RATE = 0.5", "RATE = 0.5  # for each hour" if CONTROL else "# for each hour\nRATE = 0.5"
    )
    done = halo(
        "run", "colony.py", "--from", "origin", "--steps", 20, "--threads", 1, "--dir", "later", check=False
    )
    if done.returncode == 2:
        raise Bug(last_line(done.stderr)[:190])
    assert done.returncode == 0, done.stderr
    return "the run goes on"


main(case)
