"""Other programs fill the disks of an idle cluster to the last block; `halo forget` then frees nothing.

Class: broken promise
Promise: P20; cluster.md: "Free the disks: `halo forget --run N`"
"""

import shutil
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sh, until


def case(folder):
    c = Cluster(folder, 3, in_memory=[1, 2, 3])  # Only tmpfs can be filled exactly.
    c.env["HALO_ALLOW_MEMORY"] = "1"
    c.start(), c.await_nodes()
    c.finish(run := c.submit(compiled(folder), "--seed=1", "--steps=2"))
    for n in [] if CONTROL else c.nodes:
        sh(f"cat /dev/zero > {c.data(n).parent}/log 2> /dev/null || true")
        if shutil.disk_usage(c.data(n)).free > 8192:
            raise NotSetUp("a disk has room")
    time.sleep(3)
    forget = c.call("forget", "--run", run)
    if forget.returncode != 0 or not until(lambda: not c.files(run), 60):
        return f"{len(c.files(run))} shards stay; forget gives {forget.brief}"
    return "ok", "the run is deleted"


main(case)
