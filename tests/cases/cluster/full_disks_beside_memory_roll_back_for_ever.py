"""Three disks fill on a cluster whose two tmpfs nodes have room; the run neither saves there nor waits, but
rolls back again and again.

Class: hang or crash
Promise: P36, P41; faults.md: if a disk is full "copies go elsewhere", and if too few have room "the run waits
  for room and says so"
"""

import shutil
import time

from _rig import CONTROL, Cluster, compiled, main, sets, sh, until


def case(folder):
    c, disk = Cluster(folder, 5, in_memory=[] if CONTROL else [4, 5]), folder / "disk"
    sh(
        f"mkdir {disk} && truncate -s 1500M {folder}/image && mkfs.ext4 -q -m0 {folder}/image && "
        f"mount -o loop {folder}/image {disk}"
    )
    for n in (1, 2, 3):
        sh(f"mkdir {disk}/{n} && mount --bind {disk}/{n} {c.data(n).parent}")
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(
            compiled(folder),
            "--seed=1",
            "--steps=100000",
            "--save-every=50",
            "--nodes=5",
            *sets(nap_us=20000),
        )
    )
    until(lambda: watcher.last() >= 100, 60, "saved step")
    sh(f"fallocate -l {shutil.disk_usage(disk).free - (100 << 20)} {disk}/other")
    time.sleep(2)
    step = watcher.last()
    until(lambda: watcher.last() >= step + 500, 70)
    saves, rollbacks = (watcher.last() - step) // 50, watcher.of("recovery")
    if saves < 10 and len(rollbacks) > 5:
        return f"{len(rollbacks)} rollbacks and {saves} saves in 70 s, the last: {rollbacks[-1]['reason']}"
    return "ok", f"{len(rollbacks)} rollbacks and {saves} saves"


main(case)
