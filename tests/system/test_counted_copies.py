"""A copy counts only while it is there and sound, and a sound one is never passed over."""

import contextlib
import os
import resource

import pytest

from cluster import ENDLESS
from harness import Process, Scenario, halo, plugin_for_tests, run, wait_until
from known_bugs import expect, known_bug
from test_lost_metadata import copy_disks, put_back_metadata

LEAVING = ("DRAINING", "DRAINED")


def damage(file, offset=500):
    with file.open("r+b") as stream:
        stream.seek(offset)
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
        assert len(copies(cluster)) >= 2, "only one disk has the import"


@pytest.mark.long
def test_a_disk_that_damages_every_copy_is_not_given_the_next(cluster):
    *_, (bad, file) = copies(cluster).items()
    content = file.read_bytes()

    def sound_replicas():
        replicas = []
        for node, copy in copies(cluster).items():
            with contextlib.suppress(FileNotFoundError):
                replicas += [node] * (copy.read_bytes() == content)
        return replicas

    for _ in range(4):
        damage(file)
        with cluster.command("verify") as verify:
            verify.finish(code=None)
        wait_until(lambda: len(sound_replicas()) >= 3, "another copy")
        if bad not in sound_replicas():
            return
    pytest.fail("another disk has room, and the copy went to the bad one four times")


def test_a_run_that_is_resumed_on_fewer_nodes_reads_the_sound_copy_of_two(run_dir, tmp_path):
    run(Scenario("spheres", 1, "side=12"), tmp_path / "origin")
    halo("run", "--from", tmp_path / "origin", "--steps=10", "--nodes=3", "--threads=1", "--dir", run_dir)
    damage(min(run_dir.glob("nodes/*/vault/*/1-0-*.piece")))
    for file in run_dir.glob("nodes/*/vault/*/10-*.piece"):
        file.unlink()
    with Process("resume", run_dir, "--nodes=1", "--threads=1") as resumed:

        def has_ended():
            assert "the machines that hold the imported state" not in resumed.errors
            return resumed.popen.poll() is not None

        wait_until(has_ended, "its end")
        resumed.finish()


@pytest.fixture
def only_an_import(run_dir, tmp_path):
    """The two copies of a shard that a run on three nodes can only be resumed from, and its true ending."""
    run(Scenario("spheres", 1, "side=12"), tmp_path / "origin")
    words = ["--from", tmp_path / "origin", "--steps=10", "--nodes=3", "--threads=1", "--json"]
    digest = halo("run", *words, "--dir", run_dir).events("done")[0]["digest"]
    for file in run_dir.glob("nodes/*/vault/*/10-*.piece"):
        file.unlink()
    return sorted(run_dir.glob("nodes/*/vault/*/1-0-0-0.piece")), digest


@pytest.mark.parametrize(
    ("nodes", "offsets"), [(1, [500]), (1, [None, 500]), (1, [500, 900]), (3, [900, 500])]
)
def test_resume_makes_a_sound_copy_of_what_the_copies_hold(only_an_import, run_dir, nodes, offsets):
    files, digest = only_an_import
    content = files[0].read_bytes()
    for file, offset in zip(files, offsets, strict=False):
        if offset:
            damage(file, offset)
    resumed = halo("resume", run_dir, f"--nodes={nodes}", "--steps=10", "--threads=1", "--json")
    assert resumed.events("done")[0]["digest"] == digest
    halo("export", run_dir, "--step=1", "--format=csv", "--out", run_dir.parent / "first.csv")
    if nodes == 1:
        assert [file.read_bytes() for file in run_dir.glob("nodes/*/vault/*/1-0-0-0.piece")] == [content]


def test_a_copy_that_is_cut_short_gives_a_reader_what_is_damaged_in_the_other(only_an_import, run_dir):
    (short, damaged), digest = only_an_import
    os.truncate(short, short.stat().st_size // 2)
    damage(damaged)
    words = ["--from", run_dir, "--from-step=1", "--steps=10", "--json"]
    assert halo("reference", *words).done["digest"] == digest


def damage_in_turn(files, offsets):
    for turn, file in enumerate(files):
        content = bytearray(file.read_bytes())
        for offset in offsets[turn :: len(files)]:
            content[offset] ^= 1
        file.write_bytes(content)


def test_copies_that_are_damaged_in_turn_from_end_to_end_give_a_sound_one(only_an_import, run_dir):
    files, digest = only_an_import
    damage_in_turn(files, range(0, files[0].stat().st_size, 100))
    words = ["--from", run_dir, "--from-step=1", "--steps=10", "--json"]
    assert halo("reference", *words).done["digest"] == digest


@known_bug("L3")
def test_copies_that_are_damaged_in_turn_all_over_one_kibibyte_give_a_sound_one(only_an_import, run_dir):
    files, _ = only_an_import
    damage_in_turn(files, range(0, 1000, 10))
    with Process("reference", "--from", run_dir, "--from-step=1", "--steps=10") as reader:
        reader.finish(code=None)
    expect("no sound copy is left" not in reader.errors, reader.errors)
    assert reader.code == 0, reader.errors


def state_after_restart(cluster, node):
    def states():
        return {one["name"]: one["state"] for one in cluster.status()["nodes"]}

    node.kill()
    wait_until(lambda: node.name not in states(), "the node to be missed")
    node.start()
    return wait_until(lambda: states().get(node.name), "its return")


def test_a_drained_node_that_could_not_write_its_mark_stays_drained(cluster):
    draining_node, *_ = copies(cluster)
    (draining_node.data / "drained.replacing").mkdir()
    cluster.ask("drain", draining_node.name)
    expect(state_after_restart(cluster, draining_node) in LEAVING, "it is in service again")


@pytest.mark.long
def test_a_drain_that_left_no_mark_outlives_metadata_that_goes_back(cluster):
    draining_node, *_ = copies(cluster)
    snapshots = copy_disks(cluster.nodes)
    (draining_node.data / "drained.replacing").mkdir()
    cluster.ask("drain", draining_node.name)
    cluster.cut_all_power()
    put_back_metadata(cluster.nodes, snapshots)
    for node in cluster.nodes:
        node.start()
    wait_until(lambda: len(cluster.status()["nodes"]) == 4, "all nodes")
    expect(state_after_restart(cluster, draining_node) in LEAVING, "it is in service again")


def test_a_drained_node_stays_drained_until_its_mark_is_removed(cluster):
    draining_node, *_ = copies(cluster)
    cluster.ask("drain", draining_node.name)
    assert state_after_restart(cluster, draining_node) in LEAVING
    (draining_node.data / "drained").unlink()
    assert state_after_restart(cluster, draining_node) not in LEAVING


def blocks_read_by(who):
    return resource.getrusage(who).ru_inblock


def cache(files):
    """Returns how many bytes they have. Skips the test on a file system that tells of no reads."""
    with files[0].open("rb") as stream:
        os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    before = blocks_read_by(resource.RUSAGE_SELF)
    total = sum(len(file.read_bytes()) for file in files)
    if blocks_read_by(resource.RUSAGE_SELF) == before:
        pytest.skip("this file system does not count what is read from its medium")
    return total


def test_verify_reads_a_folder_from_the_disk_and_not_from_the_page_cache(run_dir):
    run(Scenario("spheres", 1, "side=12"), run_dir)
    halo("verify", run_dir)
    total = cache(list(run_dir.glob("nodes/*/vault/*/*")))
    before = blocks_read_by(resource.RUSAGE_CHILDREN)
    halo("verify", run_dir)
    assert (blocks_read_by(resource.RUSAGE_CHILDREN) - before) * 512 >= total
