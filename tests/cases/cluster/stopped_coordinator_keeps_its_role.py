"""The coordinator, one node of four, is stopped for 2 s in every 2.3 s; it sets itself aside but keeps its
role, and the whole run crawls at its pace.

Class: broken promise
Promise: P36 (one bad node does not hold up a run that the others could do), P100

The control stops another node in the same way.
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c, model = Cluster(folder, 4), compiled(folder)
    c.start(), c.await_nodes()
    watcher = c.watch(c.submit(model, "--seed=1", "--steps=10000000", "--nodes=4", *sets(nap_us=20000)))
    until(lambda: watcher.last("progress") > 20, 60, "progress")
    leader = c.leader()
    node = next(n for n in c.nodes if n != leader) if CONTROL else leader

    def speed(is_stopped):
        step, began = watcher.last("progress"), time.time()
        while time.time() - began < 9:
            if is_stopped:
                c.pause(node), time.sleep(2), c.wake(node)
            time.sleep(0.3)
        return (watcher.last("progress") - step) / (time.time() - began)

    usual, began = speed(False), time.time()
    while time.time() - began < 80:
        if (now := speed(True)) > usual / 2:
            return "ok", f"the run has its speed back after {time.time() - began:.0f} s"
    return f"after 80 s the run makes {now:.1f} steps a second, where it made {usual:.1f}"


main(case)
