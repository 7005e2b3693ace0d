"""Other users' files fill the disks of an idle cluster, from which results can still be archived. `halo
forget`, given to make room, frees nothing and takes the cluster down: nothing can be archived any more,
and the reason given is that all three nodes do not answer, with the advice to name them to `recover`.

Class: hang or crash
Promise: P38 (says why it waits), P20, P41; cluster.md: "Free the disks: `halo forget --run N`"
"""

import os
import shutil
import subprocess
import sys
import time

from _cluster import Cluster
from _common import CONTROL, NoCase, attempt, main, must

if "OWN_MOUNTS" not in os.environ:
    os.execvpe(
        "unshare",
        ["unshare", "--mount", sys.executable, "-B", *sys.argv],
        os.environ | {"OWN_MOUNTS": "1", "PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"},
    )


def make_disks():
    for i in range(3):
        subprocess.run(
            f"mkdir disk{i} && truncate -s 500M {i}.img && mkfs.ext4 -q -m0 -b 4096 {i}.img && "
            f"mount -o loop {i}.img disk{i} && "
            f"mkdir disk{i}/data && ln -s disk{i}/data n{i}",
            shell=True,
            check=True,
        )


def fill(left):
    for i in range(3):
        with open(f"disk{i}/others", "ab", buffering=0) as file:
            if (more := shutil.disk_usage(f"disk{i}").free - max(left, 1 << 20)) > 0:
                os.posix_fallocate(file.fileno(), file.tell(), more)
        if not left:
            subprocess.run(
                f"dd if=/dev/zero bs=1k >> disk{i}/rest; sync -f disk{i}",
                shell=True,
                stderr=subprocess.DEVNULL,
            )


def case():
    make_disks()
    with Cluster(3) as cluster:
        unwanted, _ = cluster.submit("epidemic", "--seed=1", "--steps=5", "--keep-every=1")
        cluster.submit("epidemic", "--seed=2", "--steps=5")
        time.sleep(5)
        for _ in range(3):
            fill(20 << 20 if CONTROL else 0)
            time.sleep(5)
        if not CONTROL and any(shutil.disk_usage(f"disk{i}").free for i in range(3)):
            raise NoCase(f"the disks are not full: {[shutil.disk_usage(f'disk{i}').free for i in range(3)]}")
        must("archive", cluster.file, "--out=before")
        forgotten = attempt(
            "forget", "--run", unwanted, "--cluster", cluster.file, "--timeout=25", timeout=60
        )
        after = attempt("archive", cluster.file, "--out=after", "--timeout=30", timeout=60)
        if after.code == 0:
            return False, f"forget exits {forgotten.code}, and the other run can still be archived"
        return (
            True,
            f"forget exits {forgotten.code}, and the archive that has just worked now says: {after.why}",
        )


main(case)
