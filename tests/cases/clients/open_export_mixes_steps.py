"""An export that `halosim.open_export` has opened is replaced by a later step's, and its columns then come
from two steps.

Class: wrong answer
Promise: P28, P87 (exactly one step); Column says "is of another export" where it notices
"""

from _common import CONTROL, Bug, main


def case():
    import halosim

    run = halosim.run("epidemic", seed=1, steps=20, keep=[10], threads=1)

    def pairs(ids, places):
        return {(*id, *place) for id, place in zip(ids.tolist(), places.tolist(), strict=False)}

    states = [pairs(state["id"], state["position"]) for state in (run.arrays(step=10), run.arrays(step=20))]
    run.export("state.h5", "hdf5", step=10)
    export = halosim.open_export("state.h5")
    ids = export["agents/Person/id"][:]
    run.export("other.h5" if CONTROL else "state.h5", "hdf5", step=20)
    try:
        given = pairs(ids, export["agents/Person/position"][:])
    except halosim.HaloError as error:
        return f"it is noticed: {error}"
    if given not in states:
        raise Bug(
            f"of {len(given)} rows, {len(given & states[0])} are of step 10 and "
            f"{len(given & states[1])} of step 20"
        )
    return "all rows are of one step"


main(case)
