"""A run with --save-every is on disks that hold 2.3 saves, and a machine like the others joins; a
checkpoint is stored for it with no look at the room, the next announced step then fails for lack of room,
and the run rolls back, with no fault.

Promise: P64 (no save fails because the disks hold only two); P62 (nodes join with no restore); saves.md
(checkpoints only "if the disks have room for four more saves")
"""

import os
import re
import time

from _rig import CONTROL, Cluster, main, sh, until

RESERVE, EVERY = 128 << 20, 1000


def case(folder):
    c = Cluster(folder, 5, spare=1)
    for n in range(1, 7):
        sh(
            f"cd {folder}; truncate -s 600M disk{n}; mkfs.ext4 -q -m0 -N 4096 -J size=8 disk{n}; "
            f"mount -o loop disk{n} {c.data(n).parent}"
        )
    c.start(), c.await_nodes()
    run = c.submit(
        "spheres", "--seed=1", f"--steps={4 * EVERY}", f"--save-every={EVERY}", "--nodes=5", "--set=side=72"
    )
    watcher = c.watch(run)
    until(lambda: watcher.of("saved"), 100, "saved step")
    share = (
        sum(
            c.path(n, run, name).stat().st_size
            for name, holders in c.files(run, EVERY).items()
            for n in holders
        )
        / 5
    )
    for n in range(1, 7):
        disk = os.statvfs(c.data(n).parent)
        sh(
            f"fallocate -l "
            f"{int(disk.f_bavail * disk.f_frsize - RESERVE - share * (1.3 if n < 6 else 2.3))} "
            f"{c.data(n).parent}/ballast"
        )
    time.sleep(2)
    if not CONTROL:
        c.start(6)

    def failures():
        return re.findall(r"epoch \d+ ends: (step \d+ was not saved.*)", c.logs())

    until(lambda: watcher.last() >= 3 * EVERY or failures(), 170, "third saved step")
    if not failures():
        return "ok", "three steps were saved, and no save failed"
    went_on = until(lambda: watcher.last() >= 2 * EVERY, 60)
    return f"after a join {failures()[0]}; " + (
        "the run went back" if went_on else "a minute later the run still stands"
    )


main(case)
