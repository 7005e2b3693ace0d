"""A run on noisy machines is restored with one new node among the old ones; that node, which is no faster,
gets many times its share, and all wait for it.

Promise: P43 (the boundaries follow the load), and "a node that comes meanwhile takes the lost region"
"""

import random
import statistics
import time

from _rig import CONTROL, Cluster, follower, main, until

SIZE = 6


def case(folder):
    c = Cluster(folder, SIZE, spare=1)
    c.start(), c.await_nodes()
    run = c.submit("cortex", "--seed=1", "--steps=100000", "--set=scale=0.6", "--nodes", SIZE)
    watcher, draws, end = c.watch(run), random.Random(1), time.time() + 130
    until(lambda: watcher.last("progress") > 0, 60, "progress")
    while (
        time.time() < end and watcher.last("progress") < 6000
    ):  # Each machine in turn loses some moments, as to another tenant.
        c.pause(node := draws.choice(c.nodes)), time.sleep(0.02), c.wake(node), time.sleep(0.01)
    gone = follower(c)
    c.call("stop", must=True)
    c.kill(gone)
    c.start(new := gone if CONTROL else SIZE + 1)  # In the control the same node comes back.
    until(lambda: new in (nodes := c.states()) and len(nodes) == SIZE, 60, "replacement")
    c.call("resume", "--cluster", c.file, must=True)
    nodes = until(
        lambda: (s := c.states()) and all(int(n.get("agents", 0)) for n in s.values()) and s,
        60,
        "run on all nodes",
    )
    share = int(nodes[new]["agents"]) / statistics.median(
        int(n["agents"]) for k, n in nodes.items() if k != new
    )
    text = (
        f"after {watcher.last('progress')} steps the {'returned' if CONTROL else 'new'} node has "
        f"{share:.2f} times the median node's agents"
    )
    return text if share > 1.5 else ("ok", text)


main(case)
