"""All nodes are suspended twice for 15 s, with a second between. Long after, on a calm cluster, the
coordinator is killed; the run stands still for 35 s, not 7, and no client is answered meanwhile.

Class: hang or crash
Promise: P31; faults.md: only "nodes that keep losing seconds at a time wait longer before they give each
  other up"
Cause: `Election::stand` adds the slack of that moment, up to 30 s, to the lease. The lease is renewed as it
  is for the whole term, though `StopMeter` forgets the stops after 5 s.
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c, model = Cluster(folder, 4), compiled(folder)
    c.start(), c.await_nodes()
    words = ["--seed=1", "--steps=10000000", "--nodes=4", "--save-every=5", *sets(nap_us=20000)]
    watcher = c.watch(c.submit(model, *words))

    def time_to_save():
        step, began = watcher.last(), time.time()
        until(lambda: watcher.last() > step + 10, 100, "saved step")
        return time.time() - began

    time_to_save()
    for _ in range(1 if CONTROL else 2):
        c.pause(*c.nodes), time.sleep(15), c.wake(*c.nodes), time.sleep(1)
    time_to_save(), time.sleep(30)
    c.kill(c.leader())
    told = f"the next step is saved {(stall := time_to_save()):.0f} s after the kill"
    return told if stall > 25 else ("ok", told)


main(case)
