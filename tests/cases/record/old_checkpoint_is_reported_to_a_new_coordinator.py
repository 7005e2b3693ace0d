"""A run with --save-every has stored a checkpoint and planned the next when its coordinator changes; two
adoptions fail with "a node reported a save that was not planned", and all go back to step 0.

Promise: P102 (a change of coordinator repeats no step), a save under way goes on
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, least_step_after, main, said, sets, until


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 6, spare=4)
    c.start(1, 2, 3, spare=True), c.await_nodes(3)  # One of these is elected, and never steps.
    c.start(4, 5, 6), c.start(10, spare=True), c.await_nodes(7)  # This spare's name sorts first.
    watcher = c.watch(
        c.submit(
            plugin,
            "--seed=1",
            "--steps=100000",
            "--save-every=50000",
            *sets(nap_us=6000, clocks=200, plants=200),
        )
    )
    until(lambda: watcher.last("progress") > 12, 90, "progress")
    c.kill(6)  # From now on the run stores checkpoints.
    until(lambda: len(said(c.logs(), "is stored, in case")) >= 3, 90, "checkpoint")
    leader, recoveries = c.leader(), len(watcher.of("recovery"))
    if leader in c.stepping() or recoveries != 1:
        raise NotSetUp(f"node {leader} coordinates, and the recoveries were {watcher.of('recovery')}")

    def stored():
        return [int(line.split()[1]) for line in said(c.logs(), "is stored, in case")]

    count = len(stored())
    before, last = until(lambda: len(steps := stored()) > count and steps[-2:], 30, "checkpoint")
    if not CONTROL:  # The next checkpoint is planned by then. In the control, none is.
        until(lambda: watcher.last("progress") >= last + (last - before) - 1, 30, "progress")
    reached, marks = watcher.last("progress"), c.marks()
    c.kill(leader)
    until(lambda: said(c.since(marks), "adopts|begins at step"), 60, "new epoch")
    text = (
        f"the coordinator, which had no region, was lost at step {reached}; the run went on from "
        f"{least_step_after(watcher, len(watcher.events))}, "
        f"and the log says {said(c.since(marks), 'adopts|begins at step|ends:')}"
    )
    return text if len(watcher.of("recovery")) > recoveries else ("ok", text)


main(case)
