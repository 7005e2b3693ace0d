"""A run with --save-every is on two machines, and the disk of one fills. A third machine is added to mend
that, but gets no work, since its checkpoint cannot be stored without its own disk. The next named step then
fails too, and all steps since the last save are computed again.

Class: broken promise
Promise: P33 (a new node is given work), P36 (one full disk does not hold up a run that the others could do),
  saves.md (a node that is to join waits "unless the disks have no room for any save without it")
Cause: SaveTracker::has_room_for_save (src/cluster/coordinator/epochs/save_tracker.cpp) adds up the room of
  all disks, and does not ask whether two machines have any. Newcomers no longer go in after a dropped
  checkpoint.
Control: no disk fills.
"""

import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, said, sets, sh, until

NAMED_STEP = 2500


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 2, spare=1, in_memory=(1, 2, 3))
    c.start(allow_memory=True), c.await_nodes()
    words = ["--seed=1", "--steps=100000", f"--save-every={NAMED_STEP}"]
    watcher = c.watch(c.submit(plugin, *words, *sets(nap_us=30000, records=0)))
    until(lambda: watcher.last("progress") > 100, 90, "progress")
    if not CONTROL:  # Less is left than the 128 MiB that a node keeps free.
        sh(f"fallocate -l $(($(df -B1M --output=avail {c.data(2)} | tail -1) - 100))M {c.data(2)}/../filler")
    time.sleep(5)
    came = watcher.last("progress")
    c.start(3, allow_memory=True), c.await_nodes(3)
    if came > NAMED_STEP / 4:
        raise NotSetUp("the node came too late")
    until(lambda: watcher.last() >= NAMED_STEP or watcher.of("recovery"), 220, "save or recovery")
    text = (
        f"the third machine came at step {came}; the log says {said(c.logs(), 'is on 3 nodes')}; by step "
        f"{max(event['step'] for event in watcher.of('progress'))} the recoveries were "
        f"{[event['reason'] for event in watcher.of('recovery')]}"
    )
    return text if watcher.of("recovery") else ("ok", text)


main(case)
