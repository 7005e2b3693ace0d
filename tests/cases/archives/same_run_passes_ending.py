"""A run that continues one that its model has ended steps on past the ending, if a parameter is given the
value that it had, in another spelling or as its default.

Class: wrong answer
Promise: P6, P68 ("A run that continues from the step at which its model ended it makes no step")
"""

from _common import CONTROL, attempt, main, model, must

ENDING = {"// MORE": "world.end_run(halo::at_step(9));"}


def case():
    end = must(
        "run",
        model("colony.cpp", edit=ENDING),
        "--seed=1",
        "--steps=30",
        "--threads=1",
        "--dir=origin",
        "--json",
    ).done
    ways = [[]] if CONTROL else [["--set=growth=0.05"], [model("colony.cpp", "copy.cpp", edit=ENDING).name]]
    wrong = []
    for number, way in enumerate(ways):
        run = attempt(
            "run", *way, "--from=origin", "--steps=30", "--threads=1", f"--dir=next{number}", "--json"
        )
        if run.code == 0 and run.done["step"] != end["step"]:
            wrong.append(f"with {way} it ends at step {run.done['step']}")
    return bool(wrong), f"the model ends the run at step {end['step']}; " + (
        "; ".join(wrong) or "no step is made after it"
    )


main(case)
