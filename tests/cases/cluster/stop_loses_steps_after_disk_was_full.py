"""One node's disk is full for 3 s while a run records frames; long after, on a sound cluster, `halo stop`
saves nothing and exits with 0.

Class: broken promise
Promise: P27 ("`stop` saves the step reached"), P36
"""

import os
import shutil
import time

from _rig import CONTROL, Cluster, compiled, events, main, sets, sh, until


def case(folder):
    c = Cluster(folder, 4)
    disk = c.data(4).parent
    sh(
        f"truncate -s 400M {folder}/image && mkfs.ext4 -q -m0 {folder}/image && mount -o loop "
        f"{folder}/image {disk}"
    )
    c.start(), c.await_nodes()
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=100000",
        "--save-every=50000",
        "--frames=every=1",
        "--balance=off",
        "--nodes=4",
        *sets(nap_us=100000, plants=12000, side=80),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") >= 80, 90, "progress")
    if not CONTROL:
        sh(f"fallocate -l {shutil.disk_usage(disk).free - (20 << 20)} {disk}/other")
        time.sleep(3)
        os.unlink(disk / "other")
    mended = watcher.last("progress")
    until(lambda: watcher.last("progress") >= mended + 150, 120, "further progress")
    reached, before = watcher.last("progress"), c.run_status()
    stop = c.call("stop", "--json")
    step = events(stop.stdout)[-1].get("step") or 0 if stop.returncode == 0 else None
    if stop.returncode != 0 or step < reached:
        return (
            f"the disk had room again at step {mended}; at step {reached} status gave "
            f"{before.get('reason') or before.get('warning') or 'no warning'}, "
            f"and stop exits with {stop.returncode}: {stop.stdout.strip()} {stop.stderr.strip()}"
        )
    return "ok", f"the run had reached step {reached}, and has stopped at step {step}"


main(case)
