"""A cluster that an earlier release has left goes on from its nodes' data folders."""

import json
import shutil

import pytest

from harness import Scenario, halo, reference, wait_until
from networks import needs_root
from release_bundles import DESCRIBED_RELEASES, NODES, RELEASES
from release_data import NO_OPTIONS, Stored, needs_x86, verified

pytestmark = [needs_x86, needs_root]


@pytest.fixture(params=[*RELEASES, *DESCRIBED_RELEASES])
def stored(request, tmp_path):
    return Stored(request.param, tmp_path / "stored")


@pytest.fixture
def cluster(stored, make_cluster):
    """The last of its nodes has been drained, and the others were killed during the run `cortex`."""
    cluster = make_cluster(NODES)
    shutil.copy(stored / "cluster/cluster.toml", cluster.file)
    for node in cluster.nodes:
        shutil.copytree(stored / "cluster" / node.name, node.data)
    return cluster


def start(nodes):
    for node in nodes:
        node.start()


def runs(cluster):
    return {int(run["run"]): run for run in json.loads(cluster.ask("status", "--json").output)["runs"]}


def cortex_digest(step):
    return reference(Scenario("cortex", step, "scale=0.002")).done["digest"]


def check_pond(stored, cluster):
    run = ["--run", stored.expected["cluster"]["pond"]]
    stored.check_reading("cluster/pond", lambda *words: cluster.ask(*words, *run))


def test_its_runs_are_read_and_go_on_and_then_outlive_its_metadata(stored, cluster):
    ids = stored.expected["cluster"]
    halo("migrate", cluster.nodes[0].data)  # the others do it as they start
    start(cluster.nodes)
    assert sorted(runs(cluster)) == sorted([ids["pond"], ids["cortex"]])
    check_pond(stored, cluster)

    last = int(runs(cluster)[ids["cortex"]]["saved_step"]) + 10
    resumed = cluster.ask("resume", "--steps", last, "--watch", "--json")
    assert resumed.done["digest"] == cortex_digest(last)
    # The earlier releases' runs are stopped by their migration. This one goes on from its last saved step.
    back_to = [event["from_step"] for event in resumed.events("recovery")]
    assert back_to == [last - 10] * (stored.release in DESCRIBED_RELEASES)
    if stored.release == "ae355da":  # before which a drain ended with the node's process
        assert cluster.nodes[-1].shards(last) == [], "the drained node is given no copy"
    history = cluster.ask("watch", "--json").events("saved")
    assert {event["step"]: event["digest"] for event in history}[20] == cortex_digest(20)

    # From 0.2.0 on, runs have today's format already.
    assert ("has been migrated" in cluster.ask("migrate").output) == (stored.release in RELEASES)
    assert "has been migrated" not in cluster.ask("migrate").output
    source = stored / "sources/pond.cpp"
    halo(
        "migrate",
        cluster.file,
        source,
        "--run",
        ids["pond"],
        prefix=cluster.network.client_prefix,
        env=NO_OPTIONS,
    )

    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        shutil.rmtree(node.data / "keeper", ignore_errors=True)
    start(cluster.nodes)
    cluster.ask("cluster", "recover")
    assert sorted(runs(cluster)) == sorted([ids["pond"], ids["cortex"]])
    assert cluster.ask("watch", "--run", ids["cortex"], "--json").events("saved") == history
    assert verified(cluster.ask("verify", "--run", ids["cortex"], "--json")) == {
        step: cortex_digest(step) for step in (20, last - 10, last)
    }
    resumed = cluster.ask("resume", "--run", ids["pond"], "--steps=1510", "--watch", "--json")
    assert resumed.done["digest"] == stored.expected["runs/long"]["further"]


@pytest.mark.parametrize("stored", ["1c83617"], indirect=True)
def test_a_model_is_replaced_though_machines_fail_and_one_returns_with_the_old_metadata(
    stored, cluster, monkeypatch
):
    monkeypatch.setenv("HALO_CXX", "g++")
    run = stored.expected["cluster"]["pond"]
    resume = ["resume", "--run", run, "--watch", "--json"]
    absent, present = cluster.nodes[-1], cluster.nodes[:-1]

    def blobs():
        return {file.name for node in present for file in node.data.glob(f"vault/{run:016x}/0-0-*.blob")}

    start(cluster.nodes)
    wait_until(lambda: len(cluster.status()["nodes"]) == NODES, "the nodes")
    check_pond(stored, cluster)
    absent.kill()
    coordinator, before = cluster.role("coordinator"), blobs()
    with cluster.command(*resume, "--steps=1505", "--model", stored / "sources/pond.cpp") as client:
        wait_until(lambda: blobs() - before, "a copy of the new model")
        coordinator.cut_power()
        coordinator.start()
        client.finish(code=None)
    cluster.ask(*resume, "--steps=1506", "--model", stored / "sources/pond.cpp")

    shutil.rmtree(stored / "sources")
    cluster.cut_all_power()
    for node in present:
        shutil.rmtree(node.data / "keeper", ignore_errors=True)
    start(cluster.nodes)
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in present))
    assert cluster.ask(*resume, "--steps=1510").done["digest"] == stored.expected["runs/long"]["further"]


@pytest.mark.parametrize("stored", ["3a395005"], indirect=True)
def test_its_runs_outlive_their_metadata_files_though_this_release_has_saved_no_step(stored, cluster):
    start(cluster.nodes)
    folder = f"vault/{stored.expected['cluster']['pond']:016x}"
    wait_until(lambda: any(any(node.data.glob(f"{folder}/*.sketch")) for node in cluster.nodes), "a sketch")
    cluster.cut_all_power()
    for node in cluster.nodes:
        for part in ("keeper", "entries"):
            shutil.rmtree(node.data / part, ignore_errors=True)
    start(cluster.nodes)
    cluster.ask("cluster", "recover")
    wait_until(lambda: stored.expected["cluster"]["pond"] in runs(cluster), "the run to be listed again")
    check_pond(stored, cluster)


@pytest.mark.parametrize("converter", ["migrate", "node"])
def test_its_runs_outlive_metadata_that_is_replaced_before_any_commit(stored, cluster, converter):
    """As when `recover` has been given to other machines, whose metadata then overwrites that of these."""
    for node in cluster.nodes:
        if converter == "migrate":
            halo("migrate", node.data)
        else:
            node.start()
            wait_until(lambda log=node.log: "listening on" in log.read_text(), "the node to start")
            node.kill()
        shutil.rmtree(node.data / "keeper", ignore_errors=True)
    start(cluster.nodes)
    cluster.ask("cluster", "recover")
    check_pond(stored, cluster)
    assert stored.expected["cluster"]["forgotten"] not in runs(cluster)


@pytest.mark.parametrize("stored", ["1c83617"], indirect=True)
def test_the_files_of_a_run_that_was_forgotten_long_before_the_upgrade_need_no_operator(stored, cluster):
    """That release remembers 32 forgotten runs. A node that was off for longer has the files of another."""
    folder = cluster.nodes[2].data / "vault" / f"{stored.expected['cluster']['pond']:016x}"
    shutil.copytree(folder, folder.with_name(f"{int(folder.name, 16) + 12345:016x}"))
    start(cluster.nodes[:-1])

    def all_have_joined():
        with cluster.command("status", "--json") as client:
            asks = "If it is lost for good"
            wait_until(lambda: asks in client.errors or client.popen.poll() is not None, "an answer")
            assert asks not in client.errors, client.errors
            return len(json.loads(client.finish().output)["nodes"]) == NODES - 1

    wait_until(all_have_joined, "the nodes")
