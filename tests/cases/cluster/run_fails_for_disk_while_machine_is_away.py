"""Three machines have the disks for a run, and two have not. One is away for some minutes, as for a repair.
The run fails because "the cluster's disks are too small", and stays failed when the machine is back. Takes 8
minutes.

Class: broken promise
Promise: P35 (no fault fails a sound run), P38 (it goes on by itself when the machines return). P139 ends a
  run only if *all* disks together are too small, and for memory the run waits for absent machines.
Cause: `Launcher::note_failed_save` adds up the room of the present members, and does not ask, as
  `wait_or_fail_for_memory` does, whether machines that the run has had are absent.

In the control the machine is back as soon as the run waits for room.
"""

import time

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c = DiskCluster(folder, 3, room="400M")
    c.start(), c.await_nodes()
    [c.leave_room(n, 110) for n in c.nodes]
    settings = sets(stones=60000, noise=128, nap_us=100000)
    run = c.submit(compiled(folder, "stones"), "--seed=1", "--steps=100000", "--save-every=30", *settings)
    watcher = c.watch(run)
    until(lambda: len(watcher.of("saved")) >= 3, 120, "third saved step")

    away = c.leader() % 3 + 1
    c.kill(away)
    until(lambda: "room" in c.run_status().get("reason", "") or time.sleep(1), 90, "lack of room")
    until(lambda: c.run_status().get("phase") == "RUN_FAILED" or time.sleep(5), 0 if CONTROL else 430)
    c.start(away), c.await_nodes()

    status, last = c.run_status(), watcher.last()
    if status.get("phase") == "RUN_FAILED":
        return f"all three machines are back, and the run has failed: {status['reason']}"
    if not until(lambda: watcher.last() > last, 300):
        return f"300 s after the machine is back the run still waits: {c.run_status().get('reason')}"
    return "ok", "the run waited for the machine, and went on"


main(case, 1000)
