"""A therapy comes some steps after a condition is met. A branch in between changes the condition, or edits
what it reads. It never gets the therapy that its own model would give, with exit code 0.

Class: wrong answer
Promise: archives.md: a branch needs no --from-here only "if halo can show that it misses nothing"
Cause: the past was compared by its agents and grids, without its readings and met conditions.

In the control the changes meet no condition, and alter no reading. Every arm must then pass.
"""

from _common import CONTROL, attempt, main, model, must

SETUP = """world.add_agents(world.when(world.reading(ill, LAG) > threshold).after(10), {{}, world.size},
                     [](halo::Plot& plot) { plot.add(Cell{}, plot.random_position()); });"""


def variant(name, lag, threshold="threshold", ill="self->size == 2 * growth"):
    """All cells are ill in one early step."""
    edits = {
        "// MORE": SETUP.replace("LAG", str(lag)).replace("threshold", threshold),
        "double growth = 0.05;": "double growth = 0.05, threshold = 150;",
        '"in a step");': '"in a step"); parameters.add("threshold", threshold, {0, 200}, "");',
        "if (self->health == Health::ill) self.observe(ill);": f"if ({ill}) self.observe(ill, 1);",
        'world.count("ill")': 'world.sum("ill")',
    }
    return model("colony.cpp", name, edit=edits)


def case():
    low = "120" if CONTROL else "50"
    twice = "self->size < 0" if CONTROL else "self->size == 3 * growth"
    for lag in (1, 9):
        must("run", variant(f"{lag}.cpp", lag), "--seed=1", "--steps=6", "--threads=1", f"--dir={lag}")
    arms = {
        "a parameter": ["--from=1", f"--set=threshold={low}"],
        "an edited threshold": [variant("low.cpp", 1, threshold=low), "--from=1"],
        "an edited reading": [
            variant("ill.cpp", 9, ill=f"self->size == 2 * growth || {twice}"),
            "--from=9",
        ],
    }
    codes = {name: attempt("reference", *words, "--steps=30").code for name, words in arms.items()}
    return set(codes.values()) != {0 if CONTROL else 2}, f"the arms exit with {codes}"


main(case)
