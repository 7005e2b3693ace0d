"""The disks, which hold an earlier run's saves, have no more room. `halo submit --forget-earlier`, which
cluster.md gives as the way to free them, fails for lack of room and says "submit again", which fails
alike. `halo forget` and then the same submit work.

Class: broken promise
Promise: cluster.md: "Free the disks: `halo forget --run N`, or `halo submit --forget-earlier`"; P41 (says
  what is needed)
"""

import os
import shutil
import subprocess
import sys
import time

from _cluster import Cluster
from _common import CONTROL, attempt, main, must

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, "-B", *sys.argv],
        os.environ | {"OWN_MOUNTS": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"},
    )


def make_disks():
    for i in range(3):
        subprocess.run(
            f"mkdir disk{i} && truncate -s 500M {i}.img && mkfs.ext4 -q -m0 {i}.img && mount -o "
            f"loop {i}.img disk{i} && "
            f"mkdir disk{i}/data && ln -s disk{i}/data n{i}",
            shell=True,
            check=True,
        )


def case():
    make_disks()
    with Cluster(3) as cluster:
        run, _ = cluster.submit("spheres", "--seed=1", "--set=side=30", "--steps=10", "--keep-every=1")
        held = sum(file.stat().st_size for file in cluster.files(run)) >> 20
        for i in range(3):
            subprocess.run(
                ["fallocate", "-l", str(shutil.disk_usage(f"disk{i}").free - (127 << 20)), f"disk{i}/others"],
                check=True,
            )
        if CONTROL:
            must("forget", "--run", run, "--cluster", cluster.file)
        time.sleep(5)
        new = attempt(
            "submit",
            "epidemic",
            "--seed=1",
            "--steps=5",
            "--forget-earlier",
            "--watch",
            "--cluster",
            cluster.file,
        )
        if new.code == 0 or "halo forget" in new.err:
            return False, f"submit exits {new.code}"
        return True, f"the earlier run keeps its {held} MiB, and submit exits {new.code}: {new.why}"


main(case)
