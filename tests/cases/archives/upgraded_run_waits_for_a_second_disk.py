"""A cluster of 0.2.0 has one disk beside nodes in memory. After the upgrade new runs save on that disk, as
the changelog says. But a run of 0.2.0 waits for good for a second one, since that release had wrongly called
its last step one on the disks of two machines.

Class: hang or crash
Promise: P35, P176
"""

import os
import tempfile
from pathlib import Path

from _cluster import Cluster, wait_for
from _common import CONTROL, HALO, main, must, release

RUN = ("jumpers", "--set=side=12", "--set=jump=5", "--steps=10")


def case():
    os.environ["HALO_ALLOW_MEMORY"] = "1"  # The upgrade step: without it, one disk confirms nothing.
    old = HALO if CONTROL else release("3a395005")
    with tempfile.TemporaryDirectory(dir="/dev/shm") as memory:
        for node in ("n1", "n2"):
            Path(memory, node).mkdir(0o700)
            Path(node).symlink_to(Path(memory, node))
        with Cluster(program=old) as cluster:
            run, _ = cluster.submit(*RUN, "--seed=1", "--nodes=3", program=old)
            cluster.kill()
            cluster.start()
            must("migrate", cluster.file)
            cluster.submit(*RUN, "--seed=2", "--nodes=3")
            must("resume", "--cluster", cluster.file, f"--run={run}", "--steps=20")
            if wait_for(lambda: cluster.status()["runs"][-1]["phase"] == "RUN_DONE", 45):
                return False, "the run goes on with the one disk"
            return True, f"a new run finishes, but the old one is {cluster.status()['runs'][-1]['reason']}"


main(case)
