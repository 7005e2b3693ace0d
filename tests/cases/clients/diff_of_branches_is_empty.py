"""`a.diff(b)` of two branches that differ answers "" (equal), since it silently compares the step at which
they branched.

Class: wrong answer
Promise: P29 (`diff` names a difference if there is one); halosim.Run: "Where a method takes `step`, the
  default is the latest saved step"; Run.diff: "It is empty if they are equal"
"""

from _common import CONTROL, Bug, main


def case():
    import halosim

    origin = halosim.run("epidemic", seed=1, steps=40, threads=1)
    masks = origin.branch(steps=100, parameters={"infection": 0.05}, threads=1)
    party = origin.branch(steps=100 if CONTROL else 90, parameters={"infection": 0.5}, threads=1)
    infected = [run.observables().infected[90] for run in (masks, party)]
    assert infected[0] != infected[1]
    try:
        difference = masks.diff(party)
    except halosim.BadInput as error:
        return f"it asks for a step: {error}"
    if not difference:
        raise Bug(
            f"diff calls the branches equal, though at step 90 they have {infected[0]} and "
            f"{infected[1]} infected"
        )
    return difference.splitlines()[-1]


main(case)
