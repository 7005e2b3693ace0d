"""A power cut takes the last step, which was in memory; `halo export --step N` of the durable, intact step
fails for the lost one's manifest.

Class: broken promise (availability)
Promise: P11; saves.md lets only "commands that read that step" fail
"""

import shutil
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sh


def case(folder):
    c, disks = Cluster(folder, 5, in_memory=[4, 5]), [1, 2, 3]
    for n in disks:
        sh(
            f"truncate -s 500M {folder}/image{n} && mkfs.ext4 -q -m0 {folder}/image{n} && mount -o "
            f"loop {folder}/image{n} {c.data(n).parent}"
        )
    c.env["HALO_ALLOW_MEMORY"] = "1"
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=20", "--keep=20", "--nodes=5")
    c.finish(run)
    for n in disks:
        sh(f"fallocate -l {shutil.disk_usage(c.data(n)).free - (60 << 20)} {c.data(n).parent}/other")
    time.sleep(3), c.call("resume", "--steps=40", must=True), c.finish(run)
    if not CONTROL:
        c.power_cut(), c.await_nodes()
    verify = c.call("verify", "--step=20")
    if "Step 20 is intact" not in verify.stdout:
        raise NotSetUp(verify.brief)
    export = c.call("export", "--step=20", "--format=csv", "--out", folder / "step.csv")
    if export.returncode != 0:
        return f"step 20 is intact, but its export gives {export.brief[:200]}"
    return "ok", "step 20 is exported"


main(case)
