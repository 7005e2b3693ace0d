"""A cluster of 1c83617 has done 20 small runs, and is upgraded. Its coordinator then computes for seconds in
every round, with 1 GB of memory, and for good. A new run of 5 steps fails, since no coordinator answers.
Even a run's folder of that release takes seven times as long to resume.

Class: hang
Promise: P76, P35, P41; upgrading.md, "A cluster"
Cause: give_up_unlisted_ids (migrate/metadata.cpp) lists a million ids as lost for each earlier submission,
  and RunSearch::runs_sought_in_vain (run_search.cpp) puts each into a std::set in every Coordinator::advance.
"""

import time

from _cluster import Cluster
from _common import CONTROL, attempt, main, release

RUN = ("jumpers", "--set=side=6", "--steps=5")


def case():
    old = release("ae355da" if CONTROL else "1c83617")
    with Cluster(program=old) as cluster:
        for seed in range(20):
            cluster.submit(*RUN, f"--seed={seed}", program=old)
        cluster.kill()
        cluster.start()
        began = time.monotonic()
        run = attempt("submit", *RUN, "--seed=99", "--watch", "--cluster", cluster.file, timeout=120)
        seconds = time.monotonic() - began
        return (
            run.code != 0,
            f"after the upgrade, a run of 5 steps gives {run.code} in {seconds:.0f} s: {run.why}",
        )


main(case)
