"""The link of the coordinator, one node of four, gets round trips of 0.4 s. Any other node is left out for
that, but this one keeps its region and its role, and the whole run crawls at its pace.

Class: broken promise
Promise: P36, P100; faults.md: a node "has a link whose round trips take 0.2 s and four times as long as a
  step's work": the run "goes on without it"
Cause: round trips are measured only to the coordinator. Its own is therefore nothing, and those of all others
  are long, which `SlowNodes::choose_candidates` takes for the harmless median.

The control slows another node's link in the same way.
"""

import time

from _delay import DelayedLink
from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c, model = Cluster(folder, 4), compiled(folder)
    links = {n: DelayedLink(n) for n in c.nodes}
    c.start(), c.await_nodes()
    watcher = c.watch(c.submit(model, "--seed=1", "--steps=10000000", "--nodes=4", *sets(nap_us=20000)))
    until(lambda: watcher.last("progress") > 20, 60, "progress")

    def speed():
        step = watcher.last("progress")
        time.sleep(8)
        return (watcher.last("progress") - step) / 8

    usual, leader, began = speed(), c.leader(), time.time()
    links[next(n for n in c.nodes if n != leader) if CONTROL else leader].round_trip = 0.4
    while time.time() - began < 100:
        if (now := speed()) > usual / 2:
            return "ok", f"the run has its speed back after {time.time() - began:.0f} s"
    return f"after 100 s the run makes {now:.1f} steps a second, where it made {usual:.1f}"


main(case)
