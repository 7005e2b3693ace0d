#!/usr/bin/env python3
"""Hundreds of nodes as processes of one machine: a small `cortex` saves, loses a node, and ends.

It prints what a node holds at each stage, none of which should grow with the cluster, and checks the digest
against that of one node. The times mostly show how many nodes share a core.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from statistics import median

from benchmark import HALO, ROOT, require, simulate
from local_cluster import LocalCluster

LEAST_FREE_MEMORY = 0.25  # of the machine's: below it all nodes are killed


def numbers_in(file: str) -> dict[str, int]:
    return {name: int(value) for name, value in re.findall(r"^(\w+):\s+(\d+)", Path(file).read_text(), re.M)}


def guard_memory(cluster: LocalCluster) -> None:
    while (memory := numbers_in("/proc/meminfo"))["MemAvailable"] > LEAST_FREE_MEMORY * memory["MemTotal"]:
        time.sleep(0.2)
    print("the machine is short of memory, so all nodes are killed", flush=True)
    cluster.kill_all()


def costs_of(pid: int) -> dict[str, float]:
    status = numbers_in(f"/proc/{pid}/status")
    ticks = sum(map(int, Path(f"/proc/{pid}/stat").read_text().split()[13:15]))
    return {
        "MiB": status.get("RssAnon", 0) / 1024,
        "descriptors": len(os.listdir(f"/proc/{pid}/fd")),
        "threads": status["Threads"],
        "processor s": ticks / os.sysconf("SC_CLK_TCK"),
    }


def report(cluster: LocalCluster, began: float, what: str) -> None:
    print(f"{time.monotonic() - began:6.1f} s  {what}", end="; median/most:", flush=True)
    costs = [costs_of(process.pid) for process in cluster.processes.values() if process.poll() is None]
    for name in costs[0]:
        values = [cost[name] for cost in costs]
        print(f"  {median(values):.4g}/{max(values):.4g} {name}", end="")
    print(flush=True)


def follow(cluster: LocalCluster, submit: list[str]) -> dict:
    """Kills a node other than the coordinator after the first save. Returns the last event."""
    began, event, has_stepped, victim = time.monotonic(), {}, False, None
    command = [HALO, "submit", cluster.file, *submit, "--watch", "--timeout=60", "--json"]
    client = cluster.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
    cluster.callback(client.kill)
    for event in map(json.loads, client.stdout):
        if event["event"] == "progress" and event["step"] > 0 and not has_stepped:
            has_stepped = True
            report(cluster, began, f"step {event['step']}")
        elif event["event"] == "recovery":
            has_stepped = False
            report(cluster, began, f"back to step {event['from_step']}: {event['reason']}")
        elif event["event"] == "saved":
            report(cluster, began, f"saved step {event['step']}")
            if victim is None:
                victim = max(cluster.processes.keys() - {cluster.status()["coordinator"]})
                cluster.processes.pop(victim).kill()
                print(f"{time.monotonic() - began:6.1f} s  killed {victim}", flush=True)
    return event


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options are passed to `halo submit`.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=250)
    parser.add_argument("--scale", type=float, default=1.6)
    parser.add_argument("--steps", type=int, default=150)
    parser.add_argument("--save-every", type=int, default=50)
    parser.add_argument("--scratch", default=ROOT / "runs", help="where the saves go; not a RAM disk")
    options, passed_on = parser.parse_known_args()
    os.makedirs(options.scratch, exist_ok=True)
    run = [f"--seed={options.seed}", f"--steps={options.steps}"]
    with (
        tempfile.TemporaryDirectory(prefix="bench-many-", dir=options.scratch) as scratch,
        LocalCluster(Path(scratch), options.nodes) as cluster,
    ):
        alone = simulate(
            "run", "cortex", {"scale": options.scale}, *run, "--threads=2", f"--dir={scratch}/alone"
        )
        threading.Thread(target=guard_memory, args=[cluster], daemon=True).start()
        began = time.monotonic()
        for node in range(options.nodes):
            cluster.start(node, f"--expect-nodes={options.nodes}")
        while len(cluster.status()["nodes"]) < options.nodes:
            time.sleep(0.5)
        report(cluster, began, "all nodes are listed")
        cluster_only = [f"--nodes={options.nodes}", f"--save-every={options.save_every}", *passed_on]
        done = follow(cluster, ["cortex", f"--set=scale={options.scale}", *run, *cluster_only])
        print(json.dumps(done))
        require(done.get("digest") == alone.done["digest"], "the run ended with the digest of one node")
        require(len(done["recovery_s"]) > 0, "the node was killed while the run went on")


if __name__ == "__main__":
    main()
