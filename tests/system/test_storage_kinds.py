"""Nodes whose data is on a shared file system, or in memory, work and say where a step is."""

import json
import tempfile
from pathlib import Path

import pytest

from cluster import ENDLESS, RECOMPUTED
from harness import Scenario, halo, reference, run, start_run, wait_until

SMALL = Scenario("epidemic", 10, "scale=0.1", seed=2)


def places(events):
    return {(event["copies"], event["machines"], event["storage"], event["durable"]) for event in events}


@pytest.fixture
def memory():
    """A test names this before `make_cluster`, so that its nodes have ended when the folder is removed."""
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        yield Path(folder)


@pytest.fixture
def on_shared_storage(make_cluster, odd_disk, tmp_path):
    """Starts a cluster whose nodes are all given one --data."""

    def start(size):
        cluster = make_cluster(size)
        for node in cluster.nodes:
            node.data, node.env = tmp_path / "scratch", odd_disk("gpfs")
            node.start()
            node.data = tmp_path / "scratch/nodes" / node.name
        return cluster

    return start


def test_nodes_that_are_given_one_shared_folder_each_take_their_own(on_shared_storage, tmp_path):
    cluster = on_shared_storage(3)
    outcome = cluster.ask("submit", *SMALL.arguments(), "--nodes=3", "--watch", "--json")
    assert outcome.done["digest"] == reference(SMALL).done["digest"]
    assert places(outcome.events("saved")) == {(2, 1, "shared", True)}
    assert all(node.shards() for node in cluster.nodes)
    assert "2 copies on one shared file system" in cluster.ask("watch").output
    assert "2 copies on one shared file system" in cluster.ask("status").output
    assert cluster.ask("verify", "--json").events("verified")[0]["machines"] == 1

    for node in cluster.nodes:
        node.kill()
    at_rest = halo("verify", tmp_path / "scratch", "--json").events("verified")
    assert at_rest[-1]["digest"] == outcome.done["digest"]


def test_a_step_outlives_all_machines_that_held_a_shard_while_their_folders_can_be_read(on_shared_storage):
    cluster = on_shared_storage(5)
    cluster.submit(Scenario("epidemic", ENDLESS, "scale=0.1"), "--keep=5", save_every=0)
    watcher = cluster.watch()
    watcher.wait_for("saved")
    wait_until(lambda: any(line.count(":7400") == 5 for line in cluster.logged("is kept on")), "witnesses")
    name = next(shard.name for node in cluster.nodes for shard in node.shards(5))
    replicas = [node for node in cluster.nodes if name in {shard.name for shard in node.shards(5)}]
    for node in replicas:
        node.kill()
    recovery = watcher.wait_for("recovery")
    assert recovery["from_step"] == 5
    assert RECOMPUTED not in recovery["reason"]
    left = cluster.without(*replicas)
    wait_until(lambda: sum(shard.name == name for node in left for shard in node.shards(5)) == 2, "copies")
    cluster.ask("stop")
    assert not any(RECOMPUTED in event["reason"] for event in watcher.events("recovery"))
    cluster.verify("--step=5")


def test_verify_passes_at_once_when_the_nodes_with_a_kept_steps_manifest_have_gone(on_shared_storage):
    cluster = on_shared_storage(5)
    cluster.ask("submit", *SMALL.arguments(), "--nodes=5", "--keep=5", "--watch")

    def holders():
        return [node for node in cluster.nodes if any(node.data.glob("vault/*/5-*.manifest"))]

    wait_until(lambda: len(holders()) == 3, "the copies of the manifest")
    gone = holders()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.without(*gone):
        node.start()
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in gone))
    cluster.verify()
    assert not cluster.logged("recomputes run")


def test_a_node_keeps_the_shared_folder_that_has_its_files_already(make_cluster, odd_disk):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    done = cluster.ask("submit", *SMALL.arguments(), "--watch", "--json").done
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.env = odd_disk("nfs")
        node.start()
    assert cluster.ask("watch", "--json").done["digest"] == done["digest"]
    assert not any((node.data / "nodes").exists() for node in cluster.nodes)


def test_a_local_run_on_shared_storage_can_be_resumed_anywhere(run_dir, odd_disk):
    outcome = run(SMALL, run_dir, "--nodes=2", env=odd_disk("lustre", "flock"))
    assert places(outcome.events("saved")) == {(2, 1, "shared", True)}
    halo("resume", run_dir, "--steps=12", "--nodes=1")


def test_a_local_run_in_memory_is_not_said_to_be_saved(memory):
    outcome = run(SMALL, memory / "a")
    assert places(outcome.events("saved")) == {(1, 1, "memory", False)}
    assert "is in memory" in outcome.errors
    told = halo("resume", memory / "a", "--steps=12").output + halo("status", memory / "a").output
    assert "Saved step" not in told
    assert told.count("which a power cut would lose") >= 2


def test_saves_in_memory_count_against_the_limit(memory):
    """Each save is 7 MiB, and the file system has room for them all."""
    kept = Scenario("spheres", 30, "side=30")
    with start_run(kept, memory / "a", "--keep-every=1", "--memory-limit=100MiB") as command:
        wait_until(lambda: "waiting for room" in command.errors or command.popen.poll() is not None, "it")
        assert "half of its --memory-limit" in command.errors
        assert command.events("saved")
        assert sum(file.stat().st_size for file in memory.rglob("*.piece")) <= 50 << 20


def test_where_only_some_machines_have_a_disk_each_shard_is_on_one(memory, make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes[1:]:
        node.data = memory / node.name
        node.options.append("--allow-memory")
    for node in cluster.nodes:
        node.start()
    outcome = cluster.ask("submit", *SMALL.arguments(), "--nodes=4", "--watch", "--json")
    assert places(outcome.events("saved")) == {(1, 1, "disk", True)}
    on_disk = {shard.name for shard in cluster.nodes[0].shards(10)}
    assert on_disk == {shard.name for node in cluster.nodes for shard in node.shards(10)}
    assert on_disk == {shard.name for node in cluster.nodes[1:] for shard in node.shards(10)}
    assert json.dumps(cluster.status()["nodes"]).count("STORAGE_MEMORY") == 3


@pytest.mark.parametrize("disks", [0, 1])
def test_a_cluster_in_memory_confirms_nothing_without_the_operators_word(
    memory, make_cluster, monkeypatch, disks
):
    monkeypatch.delenv("HALO_ALLOW_MEMORY", raising=False)
    cluster = make_cluster(3)
    for node in cluster.nodes[disks:]:
        node.data = memory / node.name
    for node in cluster.nodes:
        node.start()
    words = ["submit", *SMALL.arguments()]
    with cluster.command(*words) as client:
        wait_until(lambda: "--allow-memory" in client.errors, "the reason")
    refused = halo(
        *words, f"--cluster={cluster.file}", "--timeout=5", code=1, prefix=cluster.network.client_prefix
    )
    assert "--allow-memory" in refused.errors
    assert not cluster.status().get("runs")
    for node in cluster.nodes:
        node.kill()
        node.options.append("--allow-memory")
        node.start()
    told = (1, 1, "disk", True) if disks else (2, 2, "memory", False)
    assert places(cluster.ask(*words, "--watch", "--json").events("saved")) == {told}


def test_the_doctor_names_the_storage(tmp_path, memory, odd_disk):
    assert "in memory (tmpfs)" in halo("doctor", "--data", memory).output
    assert "shared (GPFS)" in halo("doctor", "--data", tmp_path, env=odd_disk("gpfs")).output
    assert "with `flock`" in halo("doctor", "--data", tmp_path, env=odd_disk("lustre"), code=1).output
