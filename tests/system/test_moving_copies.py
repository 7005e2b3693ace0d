"""A reader finds its step although the copies move, or says what brings it back."""

import contextlib
import fcntl
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from cluster import ENDLESS
from harness import HALO, Scenario, halo, run, wait_until

LARGE = "side=72"  # more than a reader asks for at once


def start(cluster):
    for node in cluster.nodes:
        node.start()
    return cluster


@contextlib.contextmanager
def paused_reader(cluster, out, *words):
    """Stands for one that takes long. It is stopped as it begins to write in the folder `out`."""
    out.mkdir()
    with cluster.command(*words) as reader:
        while not any(out.rglob("*.partial")):
            assert reader.popen.poll() is None, reader.errors
        reader.popen.send_signal(signal.SIGSTOP)
        yield reader


def replace_all_machines(cluster):
    old = list(cluster.nodes)
    for _ in old:
        cluster.add_node().start()
    wait_until(lambda: len(cluster.status()["nodes"]) == len(cluster.nodes), "the new nodes to join")
    for node in old:
        cluster.ask("drain", node.address)
        node.kill()


@pytest.mark.long
@pytest.mark.parametrize("command", [["archive"], ["export", "--format=csv"]], ids=["archive", "export"])
def test_a_reader_follows_the_copies_of_machines_that_are_replaced(command, make_cluster, tmp_path):
    cluster = start(make_cluster(3))
    cluster.submit(Scenario("spheres", 1, LARGE), "--watch")
    out = tmp_path / "out"
    with paused_reader(cluster, out, *command, "--out", out / "step") as reader:
        replace_all_machines(cluster)
        reader.popen.send_signal(signal.SIGCONT)
        reader.finish()
    if command == ["archive"]:
        halo("verify", out / "step")
    else:
        cluster.ask(*command, "--out", out / "undisturbed")
        rows, wanted = (sorted((out / name).read_text().splitlines()) for name in ("step", "undisturbed"))
        are_same = rows == wanted  # too long for pytest to explain
        assert are_same and len(rows) > 72**3


@pytest.mark.long
def test_so_does_one_whose_step_the_run_has_passed(make_cluster, tmp_path):
    cluster = start(make_cluster(3))
    cluster.submit(Scenario("spheres", 1, LARGE), "--watch")
    out = tmp_path / "out"
    with paused_reader(cluster, out, "archive", "--out", out / "step") as reader:
        cluster.ask("resume", "--steps=2", "--watch")
        replace_all_machines(cluster)
        reader.popen.send_signal(signal.SIGCONT)
        reader.finish()


@pytest.mark.long
def test_so_does_verify(make_cluster):
    """A full pipe holds it up between two steps, when it has already been told where the last one lies."""
    cluster = start(make_cluster(3))
    cluster.submit(Scenario("spheres", 2, "side=6"), "--keep=1", "--watch")
    outlet, inlet = os.pipe()
    os.write(inlet, b"\n" * fcntl.fcntl(inlet, fcntl.F_GETPIPE_SZ))
    words = [*cluster.network.client_prefix, HALO, "verify", cluster.file]
    with subprocess.Popen(words, stdout=inlet, stderr=inlet) as verify, open(outlet) as output:
        os.close(inlet)
        wait_until(lambda: "pipe_write" in Path(f"/proc/{verify.pid}/wchan").read_text(), "its first verdict")
        replace_all_machines(cluster)
        verdicts = output.read().strip()
    assert verify.returncode == 0, verdicts
    assert verdicts.count("sound copies: 2") == 2


def test_an_archive_that_failed_can_be_repeated(run_dir, tmp_path):
    run(Scenario("spheres", 2, "side=6"), run_dir)
    shards = {shard: shard.read_bytes() for shard in run_dir.rglob("2-*.piece")}
    for shard, content in shards.items():
        shard.write_bytes(bytes(len(content)))
    halo("archive", run_dir, "--out", tmp_path / "archive", code=1)
    for shard, content in shards.items():
        shard.write_bytes(content)
    halo("archive", run_dir, "--out", tmp_path / "archive")


@pytest.fixture
def busy_without_step_5(make_cluster):
    cluster = make_cluster(3).begin(Scenario("spheres", ENDLESS, "side=6"), "--keep=5")
    shards = [shard for node in cluster.nodes for shard in node.shards(5)]
    assert shards
    for node in cluster.nodes:
        node.kill()  # or a node would make copies anew from those that are not yet removed
    for shard in shards:
        shard.unlink()
    start(cluster).goes_on()
    return cluster


def attempt(cluster, *words):
    with cluster.command(*words) as reader:
        return reader.finish(code=None)


@pytest.mark.long
def test_a_reader_of_a_lost_step_is_told_what_brings_it_back(busy_without_step_5, tmp_path):
    cluster = busy_without_step_5
    export = ["export", "--step=5", "--format=csv", "--out", tmp_path / "out.csv"]
    for words in (export, ["verify", "--step=5"]):
        outcome = attempt(cluster, *words)
        assert outcome.code == 1
        assert "recomputes it" in outcome.errors
    cluster.ask("stop")
    wait_until(lambda: cluster.status()["runs"][-1].get("copies", 0) > 0, "the step to be recomputed")
    cluster.ask(*export)


@pytest.mark.long
def test_a_lost_step_is_recomputed_for_a_reader_while_a_run_is_active(busy_without_step_5, tmp_path):
    """The cluster may wait 30 s for absent machines. This gives it twice that."""
    export = ["export", "--step=5", "--format=csv", "--out", tmp_path / "out.csv"]
    deadline = time.monotonic() + 60
    while (outcome := attempt(busy_without_step_5, *export)).code != 0 and time.monotonic() < deadline:
        time.sleep(2)
    assert outcome.code == 0, outcome.errors
