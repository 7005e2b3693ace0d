"""A cluster of which most machines run, with their disks, needs no operator."""

import time

import pytest

from cluster import PORT
from harness import wait_until
from known_bugs import expect, known_bug
from networks import needs_root

ETCD_PORTS = "7410, 7411"


def expect_an_answer(cluster, excuse, seconds=15):
    """The client is not still given that excuse after so long."""

    def is_answered():
        with cluster.command("status", timeout_s=seconds) as client:
            client.finish(code=None)
        expect(client.code == 0 or excuse not in client.errors.splitlines()[-1], client.errors)
        return client.code == 0

    wait_until(is_answered, "an answer")


def test_voters_may_come_back_with_other_addresses(make_cluster):
    """As from DHCP after a power cut. They have their names and disks, and the keepers have not moved."""
    cluster = make_cluster(5).begin()
    cluster.cut_all_power()
    for node in cluster.nodes[3:]:
        node.host, node.prefix = cluster.network.add_machine()
        node.address = f"{node.host}:{PORT}"
    for node in cluster.nodes:
        node.start()
    expect_an_answer(cluster, "too few keepers")


@known_bug("A2")
def test_a_new_cluster_starts_although_one_keeper_is_dead(make_cluster):
    cluster = make_cluster(5)
    for node in cluster.nodes[1:]:
        node.start()
    expect_an_answer(cluster, "to start")


@pytest.mark.long
@known_bug("A1", race=True)
def test_two_machines_of_three_go_on_whichever_they_are(make_cluster):
    cluster = make_cluster(3).begin()
    away, lost, _ = cluster.nodes
    before = len(cluster.logged("is kept on"))
    away.cut_power()
    cluster.goes_on(cluster.without(away))
    wait_until(lambda: len(cluster.logged("is kept on")) > before, "the voters to change")
    lost.cut_power()
    away.start()
    expect_an_answer(cluster, "keepers", seconds=90)


@needs_root
@pytest.mark.long
def test_a_node_that_restarts_while_it_reaches_no_member_of_etcd_rejoins(make_cluster):
    """It reaches every node, the coordinator too."""
    cluster = make_cluster(7).begin()
    node = next(
        node for node in cluster.nodes[::-1] if not node.etcd_pids() and node != cluster.role("coordinator")
    )
    node.kill()
    cluster.goes_on(cluster.without(node))
    cluster.network.filter(node.host, f"tcp sport {{ {ETCD_PORTS} }} drop")
    node.start()
    deadline = time.monotonic() + 60

    def has_rejoined():
        expect(time.monotonic() < deadline, "it has not rejoined in a minute")
        return node.name in {each["name"] for each in cluster.status()["nodes"]}

    wait_until(has_rejoined, "its return")


@needs_root
def test_all_keepers_can_be_drained_with_only_the_three_ports_open(make_cluster):
    cluster = make_cluster(5)
    for node in cluster.nodes:
        closed = f"tcp dport != {{ {PORT}, {ETCD_PORTS} }}"
        cluster.network.filter(node.host, f"{closed} tcp flags == syn drop")
    cluster.begin()
    for keeper in cluster.nodes[:3]:
        cluster.ask("drain", keeper.name)
        keeper.kill()
    cluster.goes_on(cluster.nodes[3:])
    cluster.finish()
