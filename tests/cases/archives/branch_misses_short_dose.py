"""A branch lengthens a repeated infusion from 5 to 25 steps after two of its three doses are over; it is
accepted without a word, and lacks drug that the reference gives.

Class: wrong answer
Promise: archives.md: halo refuses a branch that "would already have given a dose that its origin has not, by
  `change_grid`, `hold` or `add_agents`, even if more doses follow"; limits.md: "A branch that starts too late
  for a treatment is refused"
"""

from _common import CONTROL, attempt, main, model, must


def case():
    source = model("infusion.cpp")
    must("run", source, "--seed=1", "--steps=110", "--keep=10", "--threads=1", "--dir=origin")
    branch = attempt(
        "run",
        "--from=origin",
        f"--from-step={10 if CONTROL else 110}",
        "--set=length=25",
        "--steps=170",
        "--threads=1",
        "--dir=branch",
        "--json",
    )
    if branch.code == 2 and not CONTROL:
        return False, "refused: " + branch.why
    right = must("reference", source, "--seed=1", "--set=length=25", "--steps=170", "--json")
    got, wanted = branch.events("saved")[-1], right.events("state")[-1]
    return got["digest"] != wanted[
        "digest"
    ], "the branch's exposure is {:.0f}, and the reference's {:.0f}".format(
        got["observables"]["exposure"][-1], wanted["observables"]["exposure"][-1]
    )


main(case)
