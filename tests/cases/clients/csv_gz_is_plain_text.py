"""`halo export --format csv --out cells.csv.gz` writes plain text under that name, with exit 0; pandas and
gunzip cannot open it.

Class: broken promise (doubtful: no page offers compression, but imports take that name)
Promise: P162, P161 (files.md's pandas recipe reads an export); a refusal of the name would do
"""

from _common import CONTROL, Bug, halo, main


def case():
    import pandas as pd

    name = "cells.csv" if CONTROL else "cells.csv.gz"
    halo("run", "epidemic", "--seed=1", "--steps=1", "--threads=1", "--dir=run")
    done = halo("export", "run", "--format=csv", "--out", name, check=CONTROL)
    if done.returncode == 2:
        return f"refused: {done.stderr}"
    assert done.returncode == 0, done.stderr
    try:
        return f"pandas reads {len(pd.read_csv(name))} agents"
    except OSError as error:
        raise Bug(f"pandas cannot read {name}: {error}") from None


main(case)
