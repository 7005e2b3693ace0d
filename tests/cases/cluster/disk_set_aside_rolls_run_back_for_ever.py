"""Two disks and two tmpfs nodes; one node with a disk is slow and is set aside, and the run then saves
nothing, but rolls back again and again.

Class: hang
Promise: P100 (a slow node is left out "with no rollback, unless the run needs it"), P36

The control gives every node a disk.
"""

import threading
import time

from _rig import CONTROL, Cluster, compiled, main, sets, until

SLOW, EVERY = 4, 20


def case(folder):
    c, model = Cluster(folder, 4, in_memory=[] if CONTROL else [1, 2]), compiled(folder)
    c.start(1, 2, 3), c.await_nodes(3), c.start(SLOW), c.await_nodes()
    words = ("--seed=1", "--steps=1000000", f"--save-every={EVERY}", "--nodes=4")
    watcher = c.watch(c.submit(model, *words, *sets(nap_us=30000, bins=500)))
    until(lambda: watcher.last() >= EVERY, 60, "saved step")

    def throttle():
        while True:
            c.pause(SLOW), time.sleep(1), c.wake(SLOW), time.sleep(0.15)

    def rollbacks():
        return [event for event in watcher.of("recovery") if event["from_step"] >= watcher.last()]

    threading.Thread(target=throttle, daemon=True).start()
    if until(lambda: len(rollbacks()) >= 5, 75):
        return f"5 rollbacks, and no save after step {watcher.last()}: {rollbacks()[-1]['reason']}"
    step = watcher.last()
    if not until(lambda: watcher.last() > step, 60):
        return f"no step is saved after step {step}"
    return "ok", f"step {watcher.last()} is saved, after {len(watcher.of('recovery'))} rollbacks"


main(case)
