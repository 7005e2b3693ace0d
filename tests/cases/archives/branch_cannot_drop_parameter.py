"""A run was given `--set growth=0.1`; a second-phase model with the same kinds and no such parameter cannot
branch from it.

Class: broken promise
Promise: archives.md: "Give `--set`, `--seed` or another model to branch: the kinds, fields, messages, grids
  and space must stay the same"
"""

from _common import CONTROL, attempt, main, model, must


def case():
    must(
        "run",
        model("colony.cpp"),
        *([] if CONTROL else ["--set=growth=0.1"]),
        "--seed=1",
        "--steps=10",
        "--threads=1",
        "--dir=origin",
    )
    second = model("colony.cpp", "second.cpp", edit={'"growth", growth': '"late_growth", growth'})
    whys = []
    for way in ([], ["--set=growth=default"]):
        branch = attempt(
            "run", second, "--from=origin", "--from-here", *way, "--steps=20", "--threads=1", "--dir=branch"
        )
        if branch.code == 0:
            return False, "the branch runs"
        whys.append(branch.why)
    return True, f"no way to branch: {whys}"


main(case)
