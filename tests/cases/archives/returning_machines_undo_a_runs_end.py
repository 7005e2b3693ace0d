"""Two machines of five fail, and later the other three. The two return, and the operator gives `recover`,
ends the run early with `resume --steps`, and is told that it is done. When the three return, the run is
active again, unasked, and steps on to the last step that was withdrawn. A `halo stop` in that place stands.

Promise: P6 (only more --steps take a run further; no fault does), P56
"""

import time
from pathlib import Path

from _cluster import Cluster, wait_for
from _common import CONTROL, HERE, NoCase, attempt, main, must

FEW, MOST = (3, 4), (0, 1, 2)


def furthest_stored(node):
    return max((int(f.name.split("-")[0]) for f in Path(f"n{node}").glob("vault/*/[0-9]*.piece")), default=0)


def case():
    with Cluster(5) as cluster:
        place = ("--cluster", cluster.file)
        words = ("--seed=1", "--set=ms=20", "--steps=1000000", "--save-every=20", "--nodes=5")
        must("submit", HERE.parent / "jobs/paced.cpp", *words, *place, timeout=300)
        if not wait_for(lambda: min(map(furthest_stored, FEW)) >= 60, 60, 0.2):
            raise NoCase("the run does not step")
        cluster.kill(*FEW)
        end = max(map(furthest_stored, FEW)) + 100
        time.sleep(1)
        if not wait_for(lambda: furthest_stored(0) > end + 200, 120, 0.2):
            raise NoCase("the three do not go on")
        cluster.kill(*MOST)
        cluster.start(*FEW)
        gone = [cluster.addresses[i] for i in MOST]
        must("cluster", "recover", *place, "--via", cluster.addresses[3], "--gone", *gone, timeout=200)
        if CONTROL:
            told = must("stop", "--now", *place, "--json").events("stopped")[-1]["step"]
        else:
            told = must("resume", f"--steps={end}", "--watch", *place, "--json", timeout=200).done["step"]

        cluster.start(*MOST)

        def has_all():
            return attempt("status", *place).code == 0 and len(cluster.status()["nodes"]) == 5

        if not wait_for(has_all, 120):
            raise NoCase("the three do not join")
        time.sleep(15)
        (run,) = cluster.status()["runs"]
        now = f"{run['phase']} at step {run['step']} of {run['definition']['steps']}"
        return run["phase"] == "RUN_ACTIVE", f"the run had ended at step {told}, and is now {now}"


main(case)
