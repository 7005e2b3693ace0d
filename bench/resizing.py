#!/usr/bin/env python3
"""How long a run stands still when a node joins, and when one is drained: `spheres` on local nodes.

It asks the cluster again and again for the last step that all nodes have reached. A pause is the time for
which that stays the same, counted in usual steps, so an undisturbed run has pauses of 1. The same figure for
a calm stretch shows how much of it is the machine's noise, and the time between two questions.
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from benchmark import HALO, ROOT, halo, require
from local_cluster import LocalCluster

CALM_STEPS = 40
STEPS_AFTER = 20  # that count as part of a change
FAIR_SHARE = 0.7  # of the mean node's agents: a newcomer that has so many has joined

Progress = list[tuple[float, int]]  # when each new step was first seen


class Cluster(LocalCluster):
    def follow(self, until: Callable[[dict], bool], more_steps: int) -> Progress:
        progress, last_step = [], None
        while last_step is None or progress[-1][1] < last_step:
            status = self.status()
            step = int(status["runs"][-1].get("step", 0))
            if not progress or step > progress[-1][1]:
                progress.append((time.monotonic(), step))
            if last_step is None and until(status):
                last_step = step + more_steps
        return progress[1:]


def step_seconds(progress: Progress) -> float:
    return (progress[-1][0] - progress[0][0]) / (progress[-1][1] - progress[0][1])


def describe(what: str, progress: Progress, usual_seconds: float) -> float:
    # An answer may be late, as while etcd's members change, and then tells of several steps.
    pause, step = max(
        (later[0] - earlier[0] - (later[1] - earlier[1] - 1) * usual_seconds, later[1])
        for earlier, later in pairwise(progress)
    )
    seconds, steps = progress[-1][0] - progress[0][0], progress[-1][1] - progress[0][1]
    print(f"{what}: {steps} steps in {seconds:.1f} s", end="; ")
    print(f"the longest pause, before step {step}, is {pause:.2f} s or {pause / usual_seconds:.1f} steps")
    return pause / usual_seconds


def has_joined(status: dict, name: str) -> bool:
    agents = {node["name"]: int(node.get("agents", 0)) for node in status["nodes"]}
    return agents.get(name, 0) >= FAIR_SHARE * sum(agents.values()) / len(agents) > 0


def measure(cluster: Cluster, nodes: int) -> float:
    """Pauses are counted in steps of the smaller cluster."""
    cluster.follow(lambda status: int(status["runs"][-1].get("step", 0)) > 0, STEPS_AFTER)
    calm = cluster.follow(lambda _: True, CALM_STEPS)
    usual = step_seconds(calm)
    print(f"a usual step takes {usual:.3f} s")
    describe("calm", calm, usual)

    cluster.start(nodes)
    join = cluster.follow(lambda status: has_joined(status, f"n{nodes}"), STEPS_AFTER)
    draining_node = "n1" if cluster.status()["coordinator"] == "n0" else "n0"
    with subprocess.Popen([HALO, "drain", draining_node, cluster.file], stdout=subprocess.DEVNULL) as command:
        drain = cluster.follow(lambda _: command.poll() is not None, STEPS_AFTER)
    require(command.returncode == 0, "the node was drained")
    return max(describe("join", join, usual), describe("drain", drain, usual))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `halo submit`.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=4, help="before the join and after the drain")
    parser.add_argument("--side", type=int, default=204, help="204 makes 8.5 million agents")
    parser.add_argument("--scratch", default=ROOT / "runs", help="where the saves go; not a RAM disk")
    options, passed_on = parser.parse_known_args()
    os.makedirs(options.scratch, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(prefix="bench-resizing-", dir=options.scratch) as scratch,
        Cluster(Path(scratch), options.nodes + 1) as cluster,
    ):
        for node in range(options.nodes):
            cluster.start(node)
        run = ["spheres", f"--set=side={options.side}", f"--seed={options.seed}", "--steps=1000000000"]
        halo("submit", cluster.file, *run, f"--nodes={options.nodes}", *passed_on)
        pause = measure(cluster, options.nodes)
        halo("stop", cluster.file)
        ended = subprocess.run([HALO, "watch", cluster.file, "--json"], capture_output=True, text=True)
        events = [json.loads(line) for line in ended.stdout.splitlines()]
        saved = [event["step"] for event in events if event["event"] == "saved"]
        require(saved and all(event["event"] != "recovery" for event in events), "no step was repeated")
        print(f"saved steps: {saved}")
        halo("verify", f"{scratch}/cluster.toml")
        print("checked: every saved copy can be read, and gives the announced digest")
    print(f"{pause:.1f} steps in the longest pause")


if __name__ == "__main__":
    main()
