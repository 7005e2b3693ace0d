"""Two users who share a cluster's keys through a group."""

import shutil
import subprocess
import tempfile
from pathlib import Path

from harness import HALO, Scenario, halo
from networks import needs_root

OWNER, COLLEAGUE, GROUP = 5001, 5002, 5000


@needs_root
def test_one_users_command_does_not_lock_the_other_out(make_cluster):
    cluster = make_cluster(3)
    with tempfile.TemporaryDirectory(dir="/tmp") as name:  # which both can reach
        shared = Path(name)
        shutil.copytree(cluster.folder / "keys", shared / "keys")
        shutil.copy(cluster.file, shared)
        shutil.copy(HALO, shared)
        subprocess.run(
            f"chown -R {OWNER}:{GROUP} . && chmod -R g+rX . && chmod 770 keys",
            shell=True,
            cwd=shared,
            check=True,
        )
        for node in cluster.nodes:
            node.start()
        cluster.submit(Scenario("jumpers", 10, "side=12"), "--watch")
        for user in COLLEAGUE, OWNER:
            switch = ("setpriv", f"--reuid={user}", f"--regid={user}", f"--groups={GROUP}")
            prefix = (*cluster.network.client_prefix, *switch)
            halo("watch", "--cluster", shared / "cluster.toml", program=shared / "halo", prefix=prefix)
            assert (shared / "keys" / "known.toml").stat().st_gid == GROUP
