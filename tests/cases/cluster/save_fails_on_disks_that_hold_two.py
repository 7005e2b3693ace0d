"""Three equal disks have room for 2.15 saves of a state that does not grow. With no fault at all, a save
fails for lack of room, and the run rolls back and computes all steps since the last save again.

Class: broken promise
Promise: P64 (no save fails "because the disks hold only two")
Cause: the coordinator named the places of copies only after a save had failed. Until then each node picked
  them alone, so several picked the same disk, while another kept a large part of its room. And a part was
  one shard, so uneven parts might not fit however they were placed.

In the control the disks have room for five saves.
"""

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c = DiskCluster(folder, 3, room="500M")
    c.start(), c.await_nodes()
    for n in c.nodes:  # A save takes 42 MB of each.
        c.leave_room(n, 210 if CONTROL else 90)
    settings = sets(stones=60000, noise=128, nap_us=100000)
    run = c.submit(compiled(folder, "stones"), "--seed=1", "--steps=900", "--save-every=30", *settings)
    watcher = c.watch(run)
    until(lambda: watcher.of("recovery") or watcher.of("done"), 220, "end of the run")
    if failures := [event["reason"] for event in watcher.of("recovery") if "room" in event["reason"]]:
        return f"the run rolled back with no fault: {failures[0]}"
    return "ok", f"{len(watcher.of('saved'))} saves, and none failed"


main(case)
