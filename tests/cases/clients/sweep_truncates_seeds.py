"""A sweep over seeds that are not whole numbers, such as `rng.random(3)`, silently runs seed 0 for all of
them.

Class: wrong answer
Promise: P47 (bad input raises BadInput); a sweep refuses a seed that is given twice, and `run` refuses
  seed=0.5
"""

from _common import CONTROL, Bug, main


def case():
    import numpy as np

    import halosim

    rng = np.random.default_rng(1)
    seeds = rng.integers(1000, size=3) if CONTROL else rng.random(3)
    try:
        runs = halosim.sweep("epidemic", seeds=seeds, steps=60, at_once=2)
    except halosim.BadInput as error:
        assert not CONTROL
        return f"it is refused: {error}"
    infected = runs.infected.values[:, -1]
    if len(set(infected)) == 1:
        raise Bug(f"the seeds {seeds} became {runs.seed.values}, with {infected} infected")
    return f"the replicates differ: {infected}"


main(case)
