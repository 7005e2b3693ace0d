"""A user adds a state to an enum and branches the edited model `--from` a run: every `ill` agent silently
becomes `exposed`.

Class: wrong answer
Promise: P46 (a save "of another model is refused"); archives.md: "the kinds, fields, messages, grids and
  space must stay the same", and things are "matched by name"
"""

from _common import CONTROL, attempt, main, model, must, observables


def case():
    must("run", model("colony.cpp"), "--seed=1", "--steps=10", "--threads=1", "--dir=origin")
    names = "well, ill, immune, exposed" if CONTROL else "well, exposed, ill, immune"
    branch = attempt(
        "run",
        model("colony.cpp", edit={"well, ill, immune": names}),
        "--from=origin",
        "--steps=11",
        "--threads=1",
        "--dir=branch",
        "--json",
    )
    if branch.code == 2 and not CONTROL:
        return False, "refused: " + branch.why
    before, after = observables("origin")[-1]["ill"], observables("branch")[-1]["ill"]
    return (
        after < before,
        (
            f"no rule cures; {before:.0f} are ill at step 10, and {after:.0f} at step 11; warnings: "
            f"{branch.warnings}"
        ),
    )


main(case)
