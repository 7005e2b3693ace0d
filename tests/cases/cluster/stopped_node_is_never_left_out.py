"""One node of four is stopped for 2 s in every 2.3 s; it is not left out, and the whole run crawls at its
pace.

Class: broken promise
Promise: P100 (a node that "keeps being stopped is left out with no rollback"), P36
"""

import os
import signal
import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(
            compiled(folder),
            "--seed=1",
            "--steps=10000000",
            "--nodes=4",
            *sets(plants=100000, side=80, chatter=0),
        )
    )
    until(lambda: watcher.last("progress") > 20, 60, "progress")
    node = next(n for n in c.nodes if n != c.leader())

    def speed(seconds, stopped, running):
        step, began = watcher.last("progress"), time.time()
        while time.time() - began < seconds:
            if stopped:
                (
                    os.kill(c.procs[node].pid, signal.SIGSTOP),
                    time.sleep(stopped),
                    os.kill(c.procs[node].pid, signal.SIGCONT),
                )
            time.sleep(running)
        return (watcher.last("progress") - step) / (time.time() - began)

    usual, began = speed(5, 0, 1), time.time()
    while time.time() - began < 110:
        now = speed(
            9, *((0.1, 0.01) if CONTROL else (2, 0.3))
        )  # The control stops it as much, in short turns.
        own = next((n for n in c.status().get("nodes", []) if n["address"] == c.address(node)), {})
        if own.get("state") != "STEPPING":
            return "ok", f"the node is left out after {time.time() - began:.0f} s"
    return (
        f"after 110 s the node still has {own['agents']} agents, and the run makes {now:.1f} steps a "
        f"second, where it made {usual:.1f}"
    )


main(case)
