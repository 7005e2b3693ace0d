"""A run began with an import, and is archived before its treatment. Of its arms by dose and duration, that
with no dose and another duration is refused for missing a treatment, though nothing has read that yet.

Class: wrongly refused (a regression: it used to run), and so is a whole sweep that has that arm
Promise: archives.md: branch before the treatments in which the arms differ; P7
Cause: SpentParameters (past_rules.cpp) refuses any parameter that is idle in the branch if the past cannot be
  computed again, as from an archive of an import.
"""

from _common import CONTROL, NoCase, attempt, main, model, must

EDITS = {
    "double vessel = 4;": "double vessel = 4;\n  int duration = 2;",
    'list.add("vessel"': 'list.add("duration", duration, {1, 9}, "of a dose");\n    list.add("vessel"',
    "step + 2": "step + duration",
}


def case():
    words = (model("two_treatments.cpp", edit=EDITS), "--seed=1", "--set=route=vessel", "--set=first=0")
    with open("cells.csv", "w") as cells:
        cells.write("kind,x,y,z\nCell,5,5,5\nCell,9,9,9\n")
    must("run", *words, "--import=cells.csv", "--steps=6", "--threads=1", "--dir=origin")
    must("archive", "origin", "--out=archive")
    words = ("--from", "origin" if CONTROL else "archive", "--set=duration=4", "--steps=20", "--threads=1")
    must("run", *words, "--set=second=5", "--dir=treated")
    arm = attempt("run", *words, "--set=second=0", "--dir=untreated")
    if arm.code not in (0, 2):
        raise NoCase(arm.why)
    return arm.code == 2, "refused: " + arm.why if arm.code else "both arms run"


main(case)
