"""Nodes and operator share one folder of keys, as in a shared home, and 90 of 100 nodes are drained at
once; all fight over keys/known.toml, so the drains stand for over a minute, and other commands hang past
their --timeout.

Promise: P30 (`--timeout` ends a command that nobody answers); P19 (any number of nodes can be drained)
"""

import shutil
import subprocess as sp
import time

from _rig import CONTROL, HALO, NotSetUp, halo, main, until

NODES, LEAVING = 100, 90


def case(folder):
    def address(n):
        return f"127.0.1.{n}:7400"

    (shared := folder / "home").mkdir()
    halo(
        "cluster",
        "init",
        "127.0.1.1",
        "127.0.1.2",
        "127.0.1.3",
        "--out",
        file := shared / "cluster.toml",
        must=True,
    )

    def own(name):
        return shutil.copytree(shared, folder / name) / "cluster.toml"

    for n in range(1, NODES + 1):
        sp.Popen(
            [
                HALO,
                "node",
                "--cluster",
                own(f"node{n}") if CONTROL else file,
                "--data",
                folder / f"m{n}",
                "--address",
                address(n),
                f"--machine=m{n}",
                "--threads=1",
                "--memory-limit=400MiB",
                f"--expect-nodes={NODES}",
            ],
            stdout=sp.DEVNULL,
            stderr=(folder / f"n{n}.log").open("w"),
        )
    halo(
        "submit",
        "spheres",
        "--cluster",
        file,
        "--seed=1",
        "--steps=5",
        "--set=side=24",
        f"--nodes={NODES}",
        "--watch",
        must=True,
    )
    began = time.time()
    drains = [
        sp.Popen(
            [HALO, "drain", address(n), "--cluster", own(f"client{n}") if CONTROL else file],
            stdout=sp.DEVNULL,
            stderr=sp.DEVNULL,
        )
        for n in range(1, LEAVING + 1)
    ]

    def waiting():
        return sum(drain.poll() is None for drain in drains)

    if until(lambda: not waiting(), 60):
        return "ok", f"all drains returned in {time.time() - began:.0f} s"
    if waiting() <= LEAVING / 2:
        raise NotSetUp(f"only {waiting()} drains are late, so the machine may just be slow")
    status = halo("status", "--cluster", file, "--timeout=5", seconds=20)
    also = ", and `status --timeout 5` has not ended in 20 s" * (status.returncode == "timeout")
    return (
        f"after {time.time() - began:.0f} s, {waiting()} of {LEAVING} drains of an idle cluster have "
        f"not returned{also}"
    )


main(case)
