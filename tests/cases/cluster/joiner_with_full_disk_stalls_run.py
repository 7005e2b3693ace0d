"""One disk and two tmpfs nodes save steps; a node with a full disk joins, and the run stands still until that
node is killed. Its drain is refused.

Class: hang
Promise: P36 (a node with a full disk does not hold up a run that the others could do), P62

The control's joiner has room.
"""

import shutil

from _rig import CONTROL, Cluster, compiled, main, sets, sh, until

EVERY = 20


def case(folder):
    c, model = Cluster(folder, 4, in_memory=[1, 2]), compiled(folder)
    c.env["HALO_ALLOW_MEMORY"] = "1"  # Without it, one disk confirms nothing.
    disk = c.data(4).parent
    sh(f"cd {folder} && truncate -s 400M image && mkfs.ext4 -q -m0 image && mount -o loop image {disk}")
    if not CONTROL:
        sh(f"fallocate -l {shutil.disk_usage(disk).free - (50 << 20)} {disk}/other")
    c.start(1, 2, 3), c.await_nodes(3)
    words = ("--seed=1", "--steps=1000000", f"--save-every={EVERY}")
    watcher = c.watch(c.submit(model, *words, *sets(nap_us=30000)))
    until(lambda: watcher.last() >= EVERY, 60, "saved step")
    c.start(4), c.await_nodes()
    step = watcher.last()
    if until(lambda: watcher.last() >= step + 5 * EVERY, 45):
        return "ok", "the run goes on saving steps"
    drain = c.call("drain", c.address(4), seconds=20)
    return f"no step is saved after step {watcher.last()}, and the joiner's drain gives {drain.brief}"


main(case)
