"""A drug is in the vessel from the start (`fixed`), and a hold washes it out in step 3. A branch at step 6
doubles it, is accepted, and is its own control.

Class: wrong answer
Promise: P169: a branch that "would be its own control, is refused"
"""

from _common import CONTROL, NoCase, attempt, main, model, must


def case():
    by_hold = "world.hold(halo::at_step(0), drug, 1.0 * first);" * CONTROL
    source = model(
        "two_treatments.cpp",
        edit={
            "std::optional(0.0)": f"std::optional({1.0 - CONTROL} * first)",
            "give(9, second);": "(void)give;" + by_hold,
            "give(2, first);": "world.hold(halo::at_step(3), drug, 0.0);",
        },
    )
    change = ["--set=first=20"]
    whole = [source, *change]
    told, shown = [], False
    for route in ("vessel",):
        must("run", source, "--seed=1", "--steps=6", f"--set=route={route}", "--threads=1", f"--dir={route}")
        branch = attempt(
            "run", *change, f"--from={route}", "--steps=14", "--threads=1", f"--dir={route}-branch", "--json"
        )
        if branch.code == 2 and "--past-treatments" in branch.err + branch.out:
            told.append(f"{route}: refused")
            continue
        if branch.code != 0:
            raise NoCase(branch.why)
        right = must("reference", *whole, "--seed=1", f"--set=route={route}", "--steps=14", "--json")
        untouched = must("reference", f"--from={route}", "--steps=14", "--json").done["digest"]
        got, wanted = branch.events("saved")[-1], right.events("state")[-1]
        shown |= got["digest"] != wanted["digest"]
        told.append(
            "{}: the branch's exposure is {:.0f}{}, the reference's {:.0f}".format(
                route,
                got["observables"]["exposure"][-1],
                " (the origin's very digest)" * (got["digest"] == untouched),
                wanted["observables"]["exposure"][-1],
            )
        )
    return shown, "; ".join(told)


main(case)
