"""What an open live page costs the main job, in processor time, with and without it by turns.

Run it from the top folder:   PYTHONPATH=tests/system python3 journal/experiments/live_page_running.py ROUNDS
Eight nodes of one thread form a cluster on loopback. Chromium has the page open from before the submission.
A reading is served by the threads that do not compute, so those are counted apart: they are far less noisy.
"""

import collections
import contextlib
import os
import sys
import tempfile
import time
from pathlib import Path

from harness import Process, Scenario, free_port, halo
from viewers import Browser, Served

JOB = Scenario("cortex", 1000, "scale=8.1")


def seconds_by_thread(pid):
    tasks = Path(f"/proc/{pid}/task")
    return [int(stat.read_text().split()[0]) / 1e9 for stat in tasks.glob("*/schedstat")]


def seconds_with_children(pid):
    children = " ".join(file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/children"))
    return sum(seconds_by_thread(pid)) + sum(map(seconds_with_children, children.split()))


def cost_of_nodes(nodes):
    """The busiest thread of a node is the one that computes."""
    threads = [seconds_by_thread(node.popen.pid) for node in nodes]
    return collections.Counter(computing=sum(map(max, threads)), other=sum(sum(t) - max(t) for t in threads))


def start_cluster(folder, stack):
    addresses, file = [f"127.0.0.1:{free_port()}" for _ in range(8)], folder / "cluster.toml"
    halo("cluster", "init", *addresses[:3], "--out", file, "--etcd-client-port=0", "--etcd-peer-port=0")
    places = [(f"--data={folder}/{i}", f"--address={at}", f"--machine={i}") for i, at in enumerate(addresses)]
    return file, [
        stack.enter_context(Process("node", "--cluster", file, *at, "--threads=1")) for at in places
    ]


def measure(watched):
    with tempfile.TemporaryDirectory() as scratch, contextlib.ExitStack() as stack:
        file, nodes = start_cluster(Path(scratch), stack)
        viewers, pictures = {}, set()
        if watched:
            served, browser = stack.enter_context(Served(file)), stack.enter_context(Browser())
            browser.get(served.page)
            viewers = {"serve": served.popen.pid, "browser": browser.service.process.pid}
        before = {name: seconds_with_children(pid) for name, pid in viewers.items()}
        began = time.monotonic()
        options = ["--cluster", file, "--save-every=250", "--nodes=8", "--watch"]
        job = stack.enter_context(Process("submit", *JOB.arguments(), *options))
        while job.popen.poll() is None:
            with contextlib.suppress(Exception):
                job.popen.wait(5)
            if watched:
                pictures.add(browser.part("cloud-caption").text.partition("step ")[2].partition(":")[0])
        assert job.popen.returncode == 0, job.errors
        cost = {"wall": time.monotonic() - began, **cost_of_nodes(nodes)}
        cost |= {name: seconds_with_children(pid) - before[name] for name, pid in viewers.items()}
        figures = ", ".join(f"{name} {seconds:.1f}" for name, seconds in cost.items())
        print(
            "open" if watched else "none",
            figures,
            sorted(pictures),
            f"load {os.getloadavg()[0]:.0f}",
            flush=True,
        )
        if watched:
            return
        with Served(file) as served:
            served.json("/news")
            before, began = cost_of_nodes(nodes), time.monotonic()
            served.json("/cloud")
            spent = (cost_of_nodes(nodes) - before).total()
            print(
                f"  one reading of the last step: nodes {spent:.2f}, wall {time.monotonic() - began:.2f}",
                flush=True,
            )


for _ in range(int(sys.argv[1])):
    measure(watched=True)
    measure(watched=False)
