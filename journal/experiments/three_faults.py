"""A growing tumour on 8 nodes at the default interval, of which three are killed (save-interval.md).

HALO_BUILD=build python3 journal/experiments/three_faults.py NEW_FOLDER [calm]
"""

import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests" / "system"))
from cluster import Cluster  # noqa: E402
from harness import Scenario  # noqa: E402

TUMOUR = Scenario("tumour", 1000, "side=108 grow_steps=1000")
FAULT_STEPS = [] if "calm" in sys.argv[2:] else [400, 650, 850]

with Cluster(Path(sys.argv[1]).resolve(), 8) as cluster:
    for node in cluster.nodes:
        node.start()
    cluster.ask("submit", *TUMOUR.arguments(), "--nodes", 8)
    began, watcher, reached = time.monotonic(), cluster.watch(), []
    for step, node in zip(FAULT_STEPS, reversed(cluster.nodes), strict=False):
        reached.append(watcher.wait_for("progress", lambda event, step=step: event["step"] >= step)["step"])
        node.kill()
    done = watcher.finish().done
    back_to = [event["from_step"] for event in watcher.events("recovery")]
    print(
        f"{time.monotonic() - began:.0f} s, {done['saves']} saves, faults at {reached}, back to {back_to}, "
        f"{sum(reached) - sum(back_to)} steps again, digest {done['digest']}"
    )
