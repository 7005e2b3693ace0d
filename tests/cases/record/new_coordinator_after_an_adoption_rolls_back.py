"""A run with --save-every stores checkpoints, and has had a broken connection; 10 s later its coordinator
changes, and all go back to step 0, for the false reason that nodes have joined or left.

Promise: P102 (a change of coordinator repeats no step)
"""

import time

from _rig import (
    CONTROL,
    Cluster,
    NotSetUp,
    break_a_connection,
    compiled,
    least_step_after,
    main,
    said,
    sets,
    until,
)


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 6, spare=4)
    c.start(1, 2, 3, spare=True), c.await_nodes(3)  # One of these is elected, and never steps.
    c.start(4, 5, 6), c.start(10, spare=True), c.await_nodes(7)  # This spare's name sorts first.
    watcher = c.watch(
        c.submit(plugin, "--seed=1", "--steps=100000", "--save-every=50000", *sets(nap_us=20000, lag=0))
    )
    until(lambda: watcher.last("progress") > 100, 90, "progress")
    c.kill(6)  # From now on the run stores checkpoints.
    until(lambda: len(said(c.logs(), "is stored, in case")) >= 2, 60, "checkpoint")
    if not CONTROL:
        break_a_connection(c)
    time.sleep(10)
    leader, recoveries = c.leader(), len(watcher.of("recovery"))
    if leader in c.stepping() or recoveries != 1:
        raise NotSetUp(f"node {leader} coordinates, and the recoveries were {watcher.of('recovery')}")
    reached, marks = watcher.last("progress"), c.marks()
    c.kill(leader)
    until(lambda: said(c.since(marks), "adopts|begins at step"), 60, "new epoch")
    text = (
        f"the coordinator, which had no region, was lost at step {reached}; the run went on from "
        f"{least_step_after(watcher, len(watcher.events))}, "
        f"and the log says {said(c.since(marks), 'adopts|begins at step|from where they are')}"
    )
    return text if len(watcher.of("recovery")) > recoveries else ("ok", text)


main(case)
