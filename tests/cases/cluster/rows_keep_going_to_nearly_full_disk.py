"""One disk of four has little room from the start, and the others plenty; a run that records frames rolls
back for it again and again.

Class: broken promise
Promise: P36 (one full disk does not hold up a run that the others could do), P64 and faults.md (it costs one
  rollback, and "that node's later saves go straight to other machines"); saves.md (the save of a node whose
  disk is nearly full goes to all disks at once)
"""

import shutil

from _disks import DiskCluster
from _rig import CONTROL, NotSetUp, compiled, main, sets, sh, until


def case(folder):
    c = DiskCluster(folder, 4, room="4G")
    if not CONTROL:
        sh(
            f"fallocate -l {shutil.disk_usage(c.place(4)).free - (148 << 20)} {c.place(4)}/others"
        )  # 20 MiB beyond halo's reserve
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(
            compiled(folder, "stones"),
            "--seed=1",
            "--steps=100000",
            "--save-every=50",
            "--nodes=4",
            "--balance=off",
            "--frames=every=1",
            *sets(stones=2400, noise=128, nap_us=150000),
        )
    )

    def failed():
        return [event for event in watcher.of("recovery") if "not saved" in event["reason"]]

    until(lambda: len(failed()) > 1, 135)
    if watcher.last() < 0:
        raise NotSetUp("no step was saved")
    if len(failed()) > 1:
        return (
            f"the run went back to steps {[event['from_step'] for event in failed()]}, last because "
            f"{failed()[-1]['reason']}"
        )
    return "ok", f"{len(failed())} rollbacks up to step {watcher.last()}"


main(case)
