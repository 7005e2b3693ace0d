"""A node of a run that needs its memory gets SIGTERM; it waits out its 25 s, saves nothing, and the run goes
back to step 0.

Class: broken promise
Promise: P98 ("After SIGTERM a node hands its work over, which repeats no step"); cluster.md: "Restart a
  machine, and repeat no step"
"""

import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(memory_limit="64MiB" if CONTROL else "32MiB"), c.await_nodes()
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=100000",
        "--save-every=50000",
        "--nodes=3",
        *sets(plants=190000, side=300, chatter=0),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") >= 30, 60, "progress")
    if watcher.of("recovery") or watcher.of("saved"):
        raise NotSetUp("the state does not fit three nodes with ease")
    node = next(n for n in c.nodes if n != c.leader())
    reached, began = watcher.last("progress"), time.time()
    c.procs[node].terminate(), c.procs[node].wait()
    took, seen = time.time() - began, len(watcher.events)
    last = watcher.last("progress")
    c.start(node)

    def later():
        return [event["step"] for event in watcher.events[seen:] if event["event"] == "progress"]

    until(lambda: len(later()) >= 20, 90, "progress after the restart")
    if min(later()) < reached:
        return (
            f"SIGTERM came at step {reached}; the node ended {took:.0f} s later at step {last}, and the "
            f"run went on from step {min(later())}: {watcher.of('recovery')}"
        )
    return "ok", f"SIGTERM came at step {reached}, and the run went on from step {min(later())}"


main(case)
