"""Nodes write and read archives themselves, and a job falls back on its archive."""

import dataclasses
import os
import shutil
import signal
from types import SimpleNamespace

import pytest

from batch_queue import ENDLESS, SHORT, last_announced
from checks import joined
from harness import Scenario, halo, reference, wait_until
from networks import needs_root
from traffic import bytes_received

SPHERES = Scenario("spheres", 2, "side=24")
LONGER = dataclasses.replace(SPHERES, steps=4)


def with_a_saved_step(cluster):
    for node in cluster.nodes:
        node.start()
    cluster.submit(SPHERES, "--watch")
    return cluster


def shards_in(*folders):
    return {file.name: file.read_bytes() for folder in folders for file in folder.glob("vault/*/2-*.piece")}


def require_right_end(cluster):
    assert cluster.ask("watch", "--json").done["digest"] == reference(LONGER).done["digest"]
    cluster.verify()


def test_nodes_write_and_read_the_shards_as_they_are(make_cluster, tmp_path):
    cluster = with_a_saved_step(make_cluster(3))
    saved = shards_in(*(node.data for node in cluster.nodes))
    size = sum(map(len, saved.values()))
    archive = tmp_path / "archive"
    assert bytes_received(cluster, "archive", "--out", archive) < size / 2 + model_bytes(archive)
    assert shards_in(archive) == saved

    cluster.add_node().start()
    reads = ["strace", "-f", "-y", "--seccomp-bpf", "--trace=read,pread64", "-o", tmp_path / "reads"]
    client = SimpleNamespace(prefix=[*cluster.network.client_prefix, *reads])
    cluster.ask("submit", "--from", archive, "--steps=4", "--nodes=4", "--forget-earlier", on=client)
    assert ".blob>" in (tmp_path / "reads").read_text()
    assert ".piece>" not in (tmp_path / "reads").read_text()
    shutil.rmtree(archive)
    require_right_end(cluster)


def model_bytes(archive):
    (model,) = archive.glob("vault/*/*.blob")
    return model.stat().st_size


def test_a_branch_on_the_same_cluster_passes_through_no_client(make_cluster):
    cluster = with_a_saved_step(make_cluster(3))
    size = sum(map(len, shards_in(*(node.data for node in cluster.nodes)).values()))
    model = max(file.stat().st_size for file in cluster.folder.glob("*/vault/*/*.blob"))
    assert bytes_received(cluster, "submit", "--from", cluster.file, "--steps=4") < size / 2 + model
    require_right_end(cluster)


@needs_root
def test_the_client_streams_if_the_nodes_have_another_folder_of_that_name(make_cluster, tmp_path):
    cluster = with_a_saved_step(make_cluster(3))
    saved = shards_in(*(node.data for node in cluster.nodes))
    own, named = folders = tmp_path / "own", tmp_path / "named"
    for folder in folders:
        folder.mkdir()
    received = bytes_received(cluster, "archive", "--out", named / "archive", own_folder=folders)
    assert received > sum(map(len, saved.values()))
    assert shards_in(own / "archive") == saved
    assert not list(named.iterdir())
    bytes_received(cluster, "submit", "--from", named / "archive", "--steps=4", own_folder=folders)
    require_right_end(cluster)


@pytest.mark.parametrize("fault", ["signal=KILL", "error=EIO"])
@pytest.mark.parametrize("call", ["pwrite64", "fsync"])
def test_a_node_that_fails_as_it_writes_leaves_its_shard_to_another(make_cluster, tmp_path, call, fault):
    cluster = with_a_saved_step(make_cluster(3))
    saved = shards_in(*(node.data for node in cluster.nodes))
    with cluster.nodes[0].at_each_sync(fault, call):
        cluster.ask("archive", "--out", tmp_path / "archive")
    assert shards_in(tmp_path / "archive") == saved
    assert not list(tmp_path.glob("archive/**/*.partial"))
    halo("verify", tmp_path / "archive")


@needs_root
@pytest.mark.parametrize(
    ("call", "counts"),
    [
        ("rename", range(1, 10, 2)),
        ("fsync", range(1, 22, 5)),
        pytest.param("rename", range(1, 10), marks=pytest.mark.long),
        pytest.param("fsync", range(1, 22, 3), marks=pytest.mark.long),
    ],
)
def test_a_job_that_dies_at_any_stage_of_an_archive_leaves_a_whole_one(queue, call, counts):
    """An archive takes so many such calls, from its model's to that of the link `latest`."""
    reached = 0
    for count in counts:
        with queue.start(ENDLESS, "--save-every=20", "--archive-every=1") as job:
            wait_until(lambda: "Archived step" in job.errors, "an archive")
            threads = [f"-p{thread}" for thread in os.listdir(f"/proc/{job.popen.pid}/task")][1:]
            kill = [f"--trace={call}", f"--inject={call}:signal=KILL:when={count}"]
            halo(*threads, *kill, "-o", os.devnull, program="strace", code=None)
            job.finish(-signal.SIGKILL)
        queue.wait_until_idle()
        before, reached = reached, queue.held_by("latest")[0]
        assert reached > before
        for name in queue.archives():
            queue.held_by(name)
    queue.require_right_latest(SHORT)


def lose(queue, pattern):
    """On all machines at once. Their tasks start new nodes."""
    processes = queue.node_processes()
    nodes = processes[len(processes) // 2 :]
    for pid in processes:
        os.kill(pid, signal.SIGSTOP)
    for pid in nodes:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not queue.node_processes(), "the nodes to end")
    for path in queue.scratch.glob(pattern):
        shutil.rmtree(path, ignore_errors=True) if path.is_dir() else path.unlink()
    for pid in processes[: len(nodes)]:
        os.kill(pid, signal.SIGCONT)


@needs_root
@pytest.mark.parametrize(
    "losses",
    [
        pytest.param(["*/vault/*/*.piece"], id="saves"),
        pytest.param(["*/vault/*/*.piece"] * 2, id="saves_and_then_the_import_too", marks=pytest.mark.long),
        pytest.param(["*/vault/*/*"], id="saves_and_the_model"),
        pytest.param(["*"], id="every_disk"),
    ],
)
def test_a_job_falls_back_on_its_archive(queue, losses):
    with queue.start(ENDLESS, "--save-every=20", "--archive-every=1000", "--nodes=3", "--json") as job:
        for number, pattern in enumerate(losses, 1):
            wait_until(lambda number=number: job.errors.count("Archived step") == number, "an archive")
            archived = int(queue.latest().removeprefix("step-"))
            job.wait_for("saved", lambda event, archived=archived: event["step"] > archived + 20)
            lose(queue, pattern)
            job.wait_for(
                "recovery",
                lambda event, step=archived: "its archive" in event["reason"] and event["from_step"] == step,
            )
            told = last_announced(job)
            job.wait_for("saved", lambda event, told=told: event["step"] > told)
        job.popen.send_signal(signal.SIGUSR1)
        job.finish()
    last = queue.require_right_latest(SHORT)
    assert last > told
    assert all(event["from_step"] > 0 for event in job.events("recovery"))
    states = reference(dataclasses.replace(SHORT, steps=last)).events("state")
    assert joined(job.events("saved"), "ledger") == joined(states, "ledger")[: last_announced(job)]
    assert f"step-{archived}" in queue.archives(), "it has the observables up to that step"
