"""`halo stop` is given while a node is frozen; the run's unannounced checkpoint is thrown away, and it stops
with no step, exit 0.

Class: broken promise
Promise: P99 ("goes back only to the last of them when a node other than the coordinator is lost"), P27
"""

import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, events, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=100000", "--save-every=50000", *sets(nap_us=30000))
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 20, 60, "progress")
    leader = c.leader()
    first, second = [n for n in c.nodes if n != leader][:2]
    c.kill(first), c.start(first)  # From now on the run stores unannounced checkpoints.

    def stored():
        return max([int(name.split("-")[0]) for name in c.files(run)], default=0)

    checkpoint = until(lambda: stored() > 300 and stored(), 90, "unannounced checkpoint")
    time.sleep(1)
    c.pause(second)
    if CONTROL:  # The stop comes after the recovery.
        recoveries = len(watcher.of("recovery"))
        until(lambda: len(watcher.of("recovery")) > recoveries, 60, "recovery"), time.sleep(3)
    stop = c.call("stop", "--json", "--via", c.address(leader), must=True)
    step = events(stop.stdout)[-1].get("step") or 0
    if c.leader() != leader:
        raise NotSetUp("the coordinator has changed")
    if step < checkpoint:
        return f"step {checkpoint} was stored on the nodes, but stop exits with 0 and {stop.stdout.strip()}"
    return "ok", f"step {checkpoint} was stored, and the run has stopped at step {step}"


main(case)
