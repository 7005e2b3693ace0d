"""Two users who share a cluster's keys through a group."""

import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from harness import HALO, Scenario, halo
from networks import needs_root

OWNER, COLLEAGUE, GROUP = 5001, 5002, 5000


@needs_root
@pytest.mark.parametrize("owners_group", [GROUP, OWNER], ids=["member", "no_member"])
def test_one_users_command_does_not_lock_the_other_out(make_cluster, owners_group):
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
        for user, group in (COLLEAGUE, GROUP), (OWNER, owners_group):
            switch = ("setpriv", f"--reuid={user}", f"--regid={user}", f"--groups={group}")
            where = {"program": shared / "halo", "prefix": (*cluster.network.client_prefix, *switch)}
            watch = halo("watch", "--cluster", shared / "cluster.toml", code=None, **where)
            assert watch.code == 0, watch.errors
            assert (shared / "keys" / "known.toml").stat().st_gid == GROUP
