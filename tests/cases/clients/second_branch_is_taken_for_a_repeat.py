"""A run is branched on a cluster at step 10, taken on to step 20, and branched again with the same call, to
treat it later; the second branch is refused as a repeat of the first.

Class: broken promise
Promise: P25 (different runs never share an id), P47; Run.branch runs from the latest saved step
Cause: Run.branch and `stored` (scenario.py) leave out --from-step, also for a run that has ended, so both
branches are the same command to the cluster.
"""

from _common import CONTROL, Bug, cluster, main


def case():
    import halosim

    with cluster() as file:
        trunk = halosim.submit("epidemic", seed=1, steps=10, cluster=file).finish()
        for step in (10, 20):
            trunk.resume(steps=step).finish()
            try:
                arm = trunk.branch(steps=50, parameters={"infection": 0.05}, step=step if CONTROL else None)
            except halosim.BadInput as refusal:
                raise Bug(f"the branch at step {step} is refused: {refusal}") from None
            if not arm.observables().loc[:step].equals(trunk.observables()):
                raise Bug(f"the branch at step {step} has left its trunk earlier")
    return "each arm begins at its own step"


main(case)
