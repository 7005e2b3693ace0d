"""A --box whose low face is at an agent's own coordinate can leave that agent out, since the number is read
one bit too high.

Class: wrong answer
Promise: P87 (exactly the chosen part); docs/files.md: "A box includes its low faces, and not its high ones"
"""

from _common import CONTROL, Bug, main


def case():
    import numpy as np

    import halosim

    run = halosim.run("epidemic", seed=1, steps=2, parameters={"scale": 50}, threads=2)
    xs = run.arrays()["position"][:, 0]
    delicate = [x for x in xs.tolist() if float(np.longdouble(repr(x))) > x]
    x = next(x for x in xs.tolist() if x > 0 and x not in delicate) if CONTROL else delicate[0]
    given = [
        len(run.arrays(box=box)["id"])
        for box in (((-1, -1, -1), (x, 1e4, 1e4)), ((x, -1, -1), (1e4, 1e4, 1e4)))
    ]
    truth = [int((xs < x).sum()), int((xs >= x).sum())]
    if given != truth:
        raise Bug(
            f"the boxes below and from x = {x!r} have {given} agents, for {truth}; {len(delicate)} "
            f"of {len(xs)} are such"
        )
    return "both boxes have exactly their agents"


main(case)
