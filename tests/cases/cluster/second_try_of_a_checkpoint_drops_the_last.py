"""Two of three disks are full for some minutes. A run with `--save-every` fails to store a checkpoint, and
goes on from the one before. Then it tries another, fails again, and throws its sound checkpoint away. It goes
back to its last announced step, here its first, though no node was lost and no announced step was due.

Class: broken promise (a regression)
Promise: P99 (such a run "goes back only to the last of them")
Cause: the room of all disks was added up, so one was enough for another try. `RunJob::note_fault` counted
  the failure, and the stored checkpoint gave way as if to an announced step.

In the control the third disk is full too.
"""

import re

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c, model = DiskCluster(folder, 3, room="800M"), compiled(folder, "stones")
    c.start(), c.await_nodes()
    settings = sets(stones=10000, noise=128, nap_us=50000)
    watcher = c.watch(c.submit(model, "--seed=1", "--steps=1000000", "--save-every=500000", *settings))
    until(lambda: watcher.last("progress") > 20, 60, "stepping run")
    leader = c.leader()

    def logged(pattern):
        return [int(step) for step in re.findall(pattern, c.log(leader))]

    c.kill(other := leader % 3 + 1), c.start(other)
    until(lambda: max(logged(r"step (\d+) is stored, in case"), default=0) > 100, 130, "checkpoint")
    epochs = len(logged(r"begins at step (\d+)"))
    full = c.nodes if CONTROL else c.nodes[:2]
    [c.leave_room(n, -60) for n in full]
    until(lambda: logged(r"step (\d+) was not saved"), 130, "failed save")

    stored = logged(r"step (\d+) is stored, in case")[-1]
    until(lambda: len(logged(r"step (\d+) was not saved")) > 1, 130, "second try")
    [(c.place(n) / "filler").unlink() for n in full]
    if until(lambda: any(step < stored for step in logged(r"begins at step (\d+)")[epochs:]), 15):
        return f"step {stored} was stored, and the run is back at step 0"
    return "ok", f"the run has not gone behind step {stored}"


main(case, 600)
