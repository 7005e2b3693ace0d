"""A branch widens the vessel through which a pulse was given before it. It is accepted, and lacks most of
that dose.

Class: wrong answer
Promise: P169; archives.md: "Every past dose is computed with both sets of parameters, and must be the same"
"""

from _common import CONTROL, NoCase, attempt, main, model, must


def case():
    source = model("two_treatments.cpp")
    change = ["--set=vessel=12"]
    whole = [source, *change]
    told, shown = [], False
    for route in ("vessel",):
        must(
            "run",
            source,
            "--seed=1",
            "--steps=6",
            "--keep=2",
            f"--set=route={route}",
            "--threads=1",
            f"--dir={route}",
        )
        branch = attempt(
            "run",
            *change,
            f"--from={route}",
            f"--from-step={2 if CONTROL else 6}",
            "--steps=14",
            "--threads=1",
            f"--dir={route}-branch",
            "--json",
        )
        if branch.code == 2 and "--past-treatments" in branch.err + branch.out and not CONTROL:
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
