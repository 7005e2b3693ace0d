"""The disks are full for a moment, and one checkpoint of a run with `--save-every` fails. The run goes on,
and the disks have room for dozens of saves again, but it stores no further checkpoint, however long it steps.
The next loss of a node costs all steps since that moment.

Class: broken promise
Promise: P99 (such a run "that has had a fault stores unannounced checkpoints, if there is room")
Cause: an epoch that followed a failed save stored no checkpoint, whatever room the disks had.

In the control the second fault is a restart of a node, and the disks are never full.
"""

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c = DiskCluster(folder, 3, room="800M")
    c.start(), c.await_nodes()
    settings = sets(stones=10000, noise=128, nap_us=20000)
    run = c.submit(compiled(folder, "stones"), "--seed=1", "--steps=100000", "--save-every=50000", *settings)
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 20, 60, "stepping run")

    def logged(text):
        return sum(c.log(n).count(text) for n in c.nodes)

    other = c.leader() % 3 + 1
    c.kill(other), c.start(other)
    until(lambda: logged("is stored, in case"), 130, "checkpoint")
    if CONTROL:
        c.kill(other % 3 + 1), c.start(other % 3 + 1)
        until(lambda: len(watcher.of("recovery")) > 1, 130, "second recovery")
    else:
        [c.leave_room(n, -60) for n in c.nodes]
        until(lambda: logged("was not saved"), 130, "failed save")
        [(c.place(n) / "filler").unlink() for n in c.nodes]
    stored, step = logged("is stored, in case"), watcher.last("progress")
    if until(lambda: logged("is stored, in case") > stored, 150):
        return "ok", "the run stores checkpoints again"
    return (
        f"the run has gone from step {step} to {watcher.last('progress')} in 150 s, and stored no checkpoint"
    )


main(case, 600)
