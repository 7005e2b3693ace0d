"""Nodes of one thread, which wait for most of each step, are paused for two seconds in a save. That is too
short for a fault. The save is then taken to have cost minutes, and the run steps on that long with no save,
and gives no reason.

Class: broken promise
Promise: P75 (saves come every 10 s to 2 minutes, unless one costs over half a minute)
Cause: `Stepper::burst` counts a pause while a block is compressed as `interrupted`, which `SaveCost::note`
  takes from compute alone. The save's stepping time is then negative, and `SaveCost::end` multiplies it by
  the usual ratio of all time to stepping time. Nothing bounds the cost by the time that has passed.

The control pauses nothing.
"""

import contextlib
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    settings = sets(stones=90000, noise=128, nap_us=400000)
    watcher = c.watch(c.submit(compiled(folder, "stones"), "--seed=1", "--steps=100000", *settings))
    until(lambda: watcher.of("saved"), 100, "saved step")

    def is_saving():
        with contextlib.suppress(OSError):
            return any(file.stat().st_size > 500000 for n in c.nodes for file in c.data(n).glob("incoming/*"))

    for _ in range(2):
        step, end, pauses = watcher.last(), time.time() + 170, not CONTROL
        while watcher.last() == step:
            if time.time() > end:
                return (
                    f"the run is at step {watcher.last('progress')}; its last save, 170 s ago, was of {step}"
                )
            if pauses and is_saving():
                pauses = False
                c.pause(*c.nodes), time.sleep(2), c.wake(*c.nodes)
            time.sleep(0.002)
        if watcher.of("recovery"):
            raise NotSetUp(f"there was a fault: {watcher.of('recovery')}")
    return "ok", "the saves came in time"


main(case, 600)
