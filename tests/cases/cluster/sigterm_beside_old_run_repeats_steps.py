"""A finished run with --copies 3 lies on a cluster of three; a node then ends at once on SIGTERM, and the
active run goes back to step 0.

Class: broken promise
Promise: P98 ("After SIGTERM a node hands its work over, which repeats no step")
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c, model = Cluster(folder, 3), compiled(folder)
    c.start(), c.await_nodes()
    c.finish(c.submit(model, "--seed=1", "--steps=10", "--copies", 2 if CONTROL else 3))
    watcher = c.watch(
        c.submit(model, "--seed=2", "--steps=100000", "--save-every=50000", "--nodes=3", *sets(nap_us=30000))
    )
    until(lambda: watcher.last("progress") >= 200, 60, "progress")
    node = next(n for n in c.nodes if n != c.leader())
    reached, began = watcher.last("progress"), time.time()
    c.procs[node].terminate(), c.procs[node].wait()
    took, seen = time.time() - began, len(watcher.events)
    c.start(node)

    def later():
        return [event["step"] for event in watcher.events[seen:] if event["event"] == "progress"]

    until(lambda: len(later()) >= 15, 90, "progress after the restart")
    text = (
        f"SIGTERM came at step {reached}, the node ended {took:.1f} s later, and the run went on from "
        f"step {min(later())}"
    )
    return text if min(later()) < reached else ("ok", text)


main(case)
