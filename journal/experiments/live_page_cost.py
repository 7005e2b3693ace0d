"""What `halo serve` costs the nodes, in processor time, and how near `halo plan` comes.

Run it from the top folder:   PYTHONPATH=tests/system python3 journal/experiments/live_page_cost.py
The cluster is idle while it is measured, so that what a viewer adds is not lost in the steps' noise.
`measure_serve` is for the first design, which read some blocks, and runs at commit 02fc94b.
"""

import contextlib
import json
import tempfile
import time
from pathlib import Path

from harness import Process, Scenario, free_port, halo, processes_using, start_run
from viewers import Served


def processor_seconds(folder):
    """Of the nodes and their etcd members."""
    threads = [Path(f"/proc/{pid}/task") for pid in processes_using(folder / "data")]
    return (
        sum(int(stat.read_text().split()[0]) for task in threads for stat in task.glob("*/schedstat")) / 1e9
    )


def cost_of(what, folder, work):
    before, began = processor_seconds(folder), time.monotonic()
    work()
    print(f"{what}: {processor_seconds(folder) - before:.3f} processor s in {time.monotonic() - began:.1f} s")


def measure_serve(folder):
    addresses, file = [f"127.0.0.1:{free_port()}" for _ in range(3)], folder / "cluster.toml"
    halo("cluster", "init", *addresses, "--out", file, "--etcd-client-port=0", "--etcd-peer-port=0")
    with contextlib.ExitStack() as nodes:
        for i, address in enumerate(addresses):
            place = [f"--data={folder}/data/{i}", f"--address={address}", f"--machine={i}"]
            nodes.enter_context(Process("node", "--cluster", file, *place, "--threads=1"))
        halo("submit", *Scenario("spheres", 2, "side=150").arguments(), "--cluster", file, "--watch")
        for _ in range(3):
            cost_of("no server", folder, lambda: time.sleep(10))
            with Served(file) as served:
                cost_of("a server", folder, lambda: time.sleep(10))
                cost_of("one cloud", folder, lambda: served.json("/cloud"))
                print("share read:", served.json("/cloud")["share_read"])
        with Served(file, "--sample-bytes=10GB") as served:
            cost_of("the whole save", folder, lambda: served.json("/cloud"))


def measure_plan(folder, model, settings, step):
    with start_run(Scenario(model, 10**6, settings), folder, "--nodes=2", f"--save-every={step}") as job:
        agents = job.wait_for("saved")["agents"]
        status = json.loads(halo("status", folder, "--json").output)
    assignments = [f"--set={setting}" for setting in settings.split()]
    plan = json.loads(halo("plan", model, *assignments, "--agents", agents, "--json").output)
    memory = sum(int(node["memory_bytes"]) for node in status["nodes"])
    figures = status["runs"][0]["figures"]
    save = int(figures["save_bytes"]) / int(figures["saves"])
    print(
        model,
        settings,
        agents,
        f"memory {plan['state_bytes'] / memory:.2f} save {plan['save_bytes'] / save:.2f}",
    )


with tempfile.TemporaryDirectory() as scratch:
    measure_serve(Path(scratch))
    for case in [
        ("spheres", "side=72", 30),
        ("tumour", "side=60 grow_steps=100", 100),
        ("cortex", "scale=0.1", 800),
    ]:
        measure_plan(Path(scratch) / case[0], *case)
