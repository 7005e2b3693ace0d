"""Only the operator puts a drained node back into service."""

import re

import pytest

from cluster import ENDLESS, PORT
from harness import ROOT, Scenario, halo, start_run, wait_until
from test_counted_copies import LEAVING
from test_lost_metadata import put_back_metadata, run_to_end, start


def state_of(cluster, node):
    return {one["name"]: one["state"] for one in cluster.status()["nodes"]}.get(node.name)


def switch_off(cluster, node):
    node.kill()
    wait_until(lambda: state_of(cluster, node) is None, "the node to be missed")


def state_at_return(cluster, node):
    node.start()
    return wait_until(lambda: state_of(cluster, node), "its return")


@pytest.fixture
def cluster(make_cluster):
    cluster = make_cluster(4)
    start(cluster.nodes)
    run_to_end(cluster, "first", "--nodes=4")
    return cluster


def test_a_disk_that_goes_back_to_before_the_drain_stays_drained(cluster):
    draining_node = cluster.nodes[3]
    in_service = draining_node.copy_disk()
    cluster.ask("drain", draining_node.name)
    switch_off(cluster, draining_node)
    draining_node.swap_disk(in_service)
    assert state_at_return(cluster, draining_node) in LEAVING, "it is in service again"

    cluster.ask("drain", draining_node.name)
    switch_off(cluster, draining_node)
    (draining_node.data / "drained").unlink()
    assert state_at_return(cluster, draining_node) not in LEAVING


def test_a_disk_that_goes_back_to_before_the_drain_stays_drained_under_another_name(cluster):
    draining_node = cluster.nodes[3]
    in_service = draining_node.copy_disk()
    cluster.ask("drain", draining_node.name)
    switch_off(cluster, draining_node)
    draining_node.swap_disk(in_service)
    draining_node.name = "renamed"
    assert state_at_return(cluster, draining_node) in LEAVING, "it is in service again"


@pytest.mark.parametrize("is_marked", [True, False])
def test_a_node_that_takes_the_name_of_a_retired_one_stays_in_service(cluster, is_marked):
    successor, draining_node = cluster.nodes[2:]
    if not is_marked:
        (draining_node.data / "drained.replacing").mkdir()
    cluster.ask("drain", draining_node.name)
    switch_off(cluster, draining_node)
    switch_off(cluster, successor)
    successor.name = draining_node.name
    assert state_at_return(cluster, successor) not in LEAVING, "it is drained unasked"


def test_a_local_run_that_shrinks_and_grows_after_a_drain_uses_all_its_nodes(tmp_path):
    folder = tmp_path / "local"
    with start_run(Scenario("jumpers", ENDLESS, "side=12"), folder, "--nodes=3", "--save-every=20") as first:
        first.wait_for("saved")
        halo("drain", "node1", "--cluster", folder)
        halo("stop", "--cluster", folder)
        step = first.finish(code=1).events("saved")[-1]["step"]
    halo("resume", folder, "--nodes=1", "--threads=1", "--steps", step + 10)
    last = halo("resume", folder, "--nodes=2", "--threads=1", "--steps", step + 400, "--json")
    assert last.events("saved")[-1]["copies"] == 2
    assert not list(folder.glob("nodes/*/drained"))


def test_a_drain_that_left_no_mark_outlives_a_change_of_address(cluster):
    draining_node = cluster.nodes[3]
    (draining_node.data / "drained.replacing").mkdir()
    cluster.ask("drain", draining_node.name)
    switch_off(cluster, draining_node)
    draining_node.name = draining_node.address = (
        f"{draining_node.host}:{PORT + 1}"  # as it is named by default
    )
    assert state_at_return(cluster, draining_node) in LEAVING, "it is in service again"


@pytest.mark.long
def test_recover_seats_no_drained_node_as_a_stand_in(cluster):
    survivor, *gone, draining_node = cluster.nodes
    cluster.ask("drain", draining_node.name)
    cluster.cut_all_power()
    put_back_metadata([survivor, draining_node])
    start([survivor, draining_node])
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in gone))
    draining_node.cut_power()
    draining_node.swap_disk()
    survivor.kill()
    survivor.start()
    with cluster.command("status", timeout_s=60) as client:
        client.finish()


def test_systemd_does_not_restart_a_drained_node_whose_folder_is_removed(cluster, tmp_path):
    draining_node = cluster.nodes[3]
    cluster.ask("drain", draining_node.name)
    draining_node.data.rename(tmp_path / "removed")
    wait_until(lambda: not draining_node.running(), "the node to end")
    unit = (ROOT / "share/halo/cluster/halo-node.service").read_text()
    assert str(draining_node.process.returncode) in re.findall(r"(?m)^RestartPreventExitStatus=(\d+)$", unit)


def test_a_run_that_is_resumed_before_its_first_save_says_that_it_waits_for_its_nodes(cluster):
    words = ["submit", "jumpers", "--seed=1", f"--steps={ENDLESS}", "--set=side=12", "--save-every=0"]
    cluster.ask(*words, "--nodes=4")
    wait_until(lambda: state_of(cluster, cluster.nodes[3]) == "STEPPING", "the run to step")
    cluster.ask("stop", "--now")
    cluster.ask("drain", cluster.nodes[3].name)
    switch_off(cluster, cluster.nodes[3])
    cluster.ask("resume")
    cluster.waits_because("waiting for 4 nodes")
    cluster.ask("stop", "--now")
    cluster.ask(*words, "--nodes=3")
    cluster.ask("stop")


def test_a_drain_does_not_found_a_cluster_that_has_no_run(make_cluster):
    cluster = make_cluster(4)
    start(cluster.nodes)
    wait_until(lambda: len(cluster.status()["nodes"]) == 4, "all to join")
    cluster.ask("drain", cluster.nodes[3].name)
    cluster.status()
    known = cluster.folder / "keys" / "known.toml"
    assert not known.exists() or not re.search(r'bootstrapped = "0*[^0"]', known.read_text())
