"""A copy counts only while it is there and sound, and a sound one is never passed over."""

import contextlib

import pytest

from cluster import ENDLESS
from harness import Process, Scenario, halo, plugin_for_tests, run, wait_until
from known_bugs import expect, known_bug


def damage(file):
    with file.open("r+b") as stream:
        stream.seek(500)
        stream.write(b"rot")


@pytest.fixture
def cluster(make_cluster, tmp_path):
    """Four nodes, and a run from an imported state that saves no step."""
    run(Scenario(plugin_for_tests("runaway"), 1), tmp_path / "origin")
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.env = {"STEP_MS": "30"}
        node.start()
    cluster.ask("submit", "--from", tmp_path / "origin", "--steps", ENDLESS, "--save-every=0", "--nodes=4")
    return cluster


def copies(cluster):
    """The import's files by their nodes, the newest last."""
    files = {node: file for node in cluster.nodes for file in node.data.glob("vault/*/1-0-0-0.piece")}
    ages = {}
    for node, file in files.items():
        with contextlib.suppress(FileNotFoundError):
            ages[node] = file.stat().st_mtime
    return {node: files[node] for node in sorted(ages, key=ages.get)}


@known_bug("L3", race=True)
def test_status_counts_no_copy_on_a_disk_that_has_come_back_empty(cluster):
    """An operator who replaces disks in turn on its word loses the import."""

    def looks_whole():
        status = cluster.status()
        return len(status["nodes"]) == 4 and status["runs"][-1].get("copies", 0) >= 2

    for _ in range(4):
        *_, node = copies(cluster)
        node.kill()
        node.swap_disk()
        wait_until(lambda: len(cluster.status()["nodes"]) < 4, "the node to be missed")
        node.start()
        wait_until(looks_whole, "all nodes, and two copies")
        expect(len(copies(cluster)) >= 2, "only one disk has the import")


@pytest.mark.long
@known_bug("L3", race=True)
def test_a_disk_that_damages_every_copy_is_not_given_the_next(cluster):
    *_, (bad, file) = copies(cluster).items()
    content = file.read_bytes()

    def sound_holders():
        holders = []
        for node, copy in copies(cluster).items():
            with contextlib.suppress(FileNotFoundError):
                holders += [node] * (copy.read_bytes() == content)
        return holders

    for _ in range(4):
        damage(file)
        with cluster.command("verify") as verify:
            verify.finish(code=None)
        wait_until(lambda: len(sound_holders()) >= 2, "another copy")
        if bad not in sound_holders():
            return
    expect(False, "two other disks have room, and the copy went to the bad one four times")


@known_bug("L3", race=True)
def test_a_run_that_is_resumed_on_fewer_nodes_reads_the_sound_copy_of_two(run_dir, tmp_path):
    run(Scenario("spheres", 1, "side=12"), tmp_path / "origin")
    halo("run", "--from", tmp_path / "origin", "--steps=10", "--nodes=3", "--threads=1", "--dir", run_dir)
    damage(min(run_dir.glob("nodes/*/vault/*/1-0-*.piece")))
    for file in run_dir.glob("nodes/*/vault/*/10-*.piece"):
        file.unlink()
    with Process("resume", run_dir, "--nodes=1", "--threads=1") as resumed:

        def has_ended():
            expect("the machines that hold the imported state" not in resumed.errors, resumed.errors)
            return resumed.popen.poll() is not None

        wait_until(has_ended, "its end")
        resumed.finish()
