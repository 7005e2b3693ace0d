"""`halo run MODEL --from` an archive of 0.1.0 takes a model whose parameter has another default, and goes on
with the other value, exit 0.

Class: wrong answer
Promise: P7, P76; upgrading.md, of archives: "Even there, a parameter with another default is refused"
"""

import os
from pathlib import Path

from _common import CONTROL, NoCase, attempt, main, must, release


def case():
    old = release("ae355da")
    text = (Path(old).parents[2] / "models/epidemic/epidemic.cpp").read_text()
    if "0.2851" not in text:
        raise NoCase("the model has another default")
    Path("epidemic.cpp").write_text(text if CONTROL else text.replace("0.2851", "0.1"))
    right = must(
        "run",
        "epidemic.cpp",
        "--seed=1",
        "--steps=40",
        "--keep=20",
        "--threads=1",
        "--dir=run",
        "--json",
        program=old,
    ).done
    must("archive", "run", "--step=20", "--out=archive", program=old)
    os.unlink("epidemic.cpp")
    run = attempt("run", "epidemic", "--from=archive", "--steps=40", "--threads=1", "--dir=next", "--json")
    if run.code == 2 and not CONTROL:
        return False, "refused: " + run.why
    if run.code != 0:
        raise NoCase(run.why)
    if run.done["digest"] == right["digest"] or any("infection" in warning for warning in run.warnings):
        return False, "it goes on with the run's bits, or names the parameter that differs"
    return (
        True,
        (
            f"step 40 is {run.done['digest']}, and the run's own is {right['digest']}; nothing names "
            f"the parameter"
        ),
    )


main(case)
