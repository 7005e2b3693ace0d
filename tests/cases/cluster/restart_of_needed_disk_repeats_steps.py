"""Two disks and two tmpfs nodes; a node with a disk gets SIGTERM and is started again, and the run rolls back
and repeats steps.

Class: lesser
Promise: P98 ("repeats no step"); draining.md: "the run saves a step and waits"

The control gives every node a disk.
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until

EVERY = 20


def case(folder):
    c, model = Cluster(folder, 4, in_memory=[] if CONTROL else [1, 2]), compiled(folder)
    c.start(1, 2, 3), c.await_nodes(3), c.start(4), c.await_nodes()
    words = ("--seed=1", "--steps=1000000", f"--save-every={EVERY}", "--nodes=4")
    watcher = c.watch(c.submit(model, *words, *sets(nap_us=30000, bins=2000)))
    until(lambda: watcher.last() >= EVERY, 60, "saved step")
    c.procs[4].terminate(), c.procs[4].wait(60)
    time.sleep(3)
    c.start(4), c.await_nodes()
    step = watcher.last()
    until(lambda: watcher.last() >= step + 4 * EVERY, 90, "later saved step")
    if recoveries := watcher.of("recovery"):
        return f"an orderly restart has cost {recoveries}"
    return "ok", "no step is repeated"


main(case)
