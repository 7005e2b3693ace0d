"""A small run with rare saves has recorded more rows than a link carries in 25 s; a node gets SIGTERM, its
hand-over waits for all nodes to copy those rows, the grace period ends, and all steps since the last save
are computed again.

Promise: P98 (after SIGTERM a node hands its work over, which repeats no step)
"""

import signal
import time

from _rig import CONTROL, Cluster, main, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    for n in c.nodes:
        c.throttle(n, "50mbit")
    frames = [] if CONTROL else ["--frames", "every=1,fields=position"]
    watcher = c.watch(
        c.submit(
            "spheres",
            "--seed=1",
            "--steps=1000000",
            "--save-every=1000000",
            "--nodes=4",
            "--set=side=42",
            "--set=precision=double",
            *frames,
        )
    )
    until(lambda: watcher.last("progress") > 500, 120)
    leaver, step = max(set(c.nodes) - {c.leader()}), watcher.last("progress")
    c.procs[leaver].send_signal(signal.SIGTERM)
    until(lambda: not c.alive(leaver), 60, "end of the node")
    time.sleep(8)
    if not watcher.of("recovery"):
        return "ok", f"a SIGTERM at step {step} repeated no step"
    return (
        f"a SIGTERM at step {step} cost a rollback: "
        f"{[line.split(': ')[-1] for line in c.logs().splitlines() if 'epoch 2 ' in line][:1]}"
    )


main(case)
