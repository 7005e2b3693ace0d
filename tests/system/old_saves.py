"""Writes old_saves.tar.xz: a run's folder, a cluster's data folders and an archive, of an earlier version.

The committed file is from 1c83617, on x86-64. It holds that version's compiled plug-ins of `cortex` and
`foragers`, since a run goes on with the plug-in that it was saved with. To make it again, as root:

    HALO_BUILD=/path/to/that/build build/venv/bin/python tests/system/old_saves.py
"""

import dataclasses
import shutil
import tarfile
import tempfile
from pathlib import Path

from cluster import Cluster
from harness import ROOT, Scenario, halo, reference, run

BUNDLE = Path(__file__).with_suffix(".tar.xz")
KEPT_STEP, SAVED_STEP, LATER_STEP = 100, 200, 300
CORTEX = Scenario("cortex", SAVED_STEP, "scale=0.002")  # links, pair sums, messages and grids
FORAGERS = Scenario(ROOT / "tests/models/foragers.cpp", 20, "length=32")  # a substance, and feedback
NODES = 3
LEFT_OUT = shutil.ignore_patterns("keys", "logs", "etcd*")


def write_run(folder, scratch):
    run(CORTEX, scratch, "--nodes", 2, "--save-every", 100, "--keep", KEPT_STEP)
    shutil.copytree(scratch, folder, ignore=LEFT_OUT)


def write_cluster(folder, scratch):
    """The machines of every test cluster have the same addresses."""
    with Cluster(scratch, NODES) as cluster:
        for node in cluster.nodes:
            node.start()
        cluster.submit(CORTEX, "--keep", KEPT_STEP, save_every=100)
        cluster.ask("watch")
    for node in cluster.nodes:
        shutil.copytree(node.data, folder / node.name, ignore=LEFT_OUT)
    shutil.copy(cluster.file, folder)


def write_archive(folder, scratch):
    run(FORAGERS, scratch, "--nodes", 2)
    halo("archive", scratch, "--out", folder)


def print_digests(scenario, steps):
    for step in steps:
        done = reference(dataclasses.replace(scenario, steps=step)).done
        print(scenario, step, done["agents"], done["digest"])


def without_owner(member):
    member.uname = member.gname = ""
    member.uid = member.gid = member.mtime = 0
    return member


def main():
    with tempfile.TemporaryDirectory() as scratch, tarfile.open(BUNDLE, "w:xz") as bundle:
        for name, write in {"folder": write_run, "cluster": write_cluster, "archive": write_archive}.items():
            write(Path(scratch, name), Path(scratch, f"{name}-at-work"))
            bundle.add(Path(scratch, name), arcname=name, filter=without_owner)
    print_digests(CORTEX, (KEPT_STEP, SAVED_STEP, LATER_STEP))
    print_digests(FORAGERS, (20, 40))


if __name__ == "__main__":
    main()
