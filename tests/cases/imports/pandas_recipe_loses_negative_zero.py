"""An export goes unedited through files.md's pandas recipe; every -0 of a flat world's `velocity.z` becomes
0, and the run goes on from it with other random numbers.

Class: broken promise (the import warns that the file is "partial or edited")
Promise: P161 (files.md's pandas recipe keeps every bit), P7, P120
"""

import json

from _common import CONTROL, HERE, bug, halo, main, ok, pd


def digest(*words):
    said = halo(
        "run",
        HERE / "tagged.cpp",
        "--seed=1",
        "--steps=6",
        "--threads=1",
        "--json",
        f"--set=least_speed={0 if CONTROL else -1}",
        *words,
    )
    return [json.loads(line) for line in said.splitlines() if line.startswith("{")][-1]["digest"]


def case():
    wanted = digest("--dir=a", "--keep=3")
    halo("export", "a", "--step=3", "--format=csv", "--out=cells.csv")
    cells = pd.read_csv("cells.csv", float_precision="round_trip", low_memory=False)
    cells.to_csv("cells.csv", index=False, na_rep="nan")
    got = digest("--dir=b", "--import=cells.csv", "--from-step=3")
    if got != wanted:
        return bug(f"pandas read velocity.z as {cells['velocity.z'].dtype}; step 6 has {got}, for {wanted}")
    return ok("every bit is kept")


main(case)
