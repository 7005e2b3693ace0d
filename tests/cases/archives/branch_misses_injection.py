"""On a grid of 128^3 voxels, an arm that is branched after its injection at one point is accepted without a
word, and is its own control.

Class: wrong answer
Promise: archives.md: halo refuses a branch that "would already have given a dose that its origin has not, by
  `change_grid`". Only rules and edited functions are excused.
"""

from _common import CONTROL, attempt, main, model, must

SETUP = """const halo::Grid drug = world.grid({.name = "drug", .voxels = VOXELS});
    world.change_grid(halo::at_step(2), drug, {{}, world.size}, [this](double value, halo::Vec3 at) {
      const double side = 20.0 / VOXELS, needle = 10 + side / 2;
      return halo::length(at - halo::Vec3{needle + side, needle, needle}) < side / 2 ? value + dose : value;
    });"""


def case():
    source = model(
        "colony.cpp",
        edit={
            "// MORE": SETUP.replace("VOXELS", "64" if CONTROL else "128"),
            "double growth = 0.05;": "double growth = 0.05, dose = 0;",
            '"growth", growth, {0, 1}': '"dose", dose, {0, 100}',
        },
    )
    must("run", source, "--seed=1", "--steps=4", "--threads=1", "--dir=origin")
    branch = attempt(
        "run", "--from=origin", "--set=dose=10", "--steps=6", "--threads=1", "--dir=branch", "--json"
    )
    if branch.code == 2:
        return False, "refused: " + branch.why[:140]
    untreated, treated = (
        must("reference", source, "--seed=1", f"--set=dose={dose}", "--steps=6", "--json").done["digest"]
        for dose in (0, 10)
    )
    got = branch.done["digest"]
    return (
        got != treated,
        f"the arm has {got}; the reference has {treated} with the dose, and {untreated} without",
    )


main(case)
