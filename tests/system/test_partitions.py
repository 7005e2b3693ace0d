"""Links that are cut, in nftables, between nodes that go on running."""

import pytest

from cluster import CORTEX, long
from harness import wait_until
from networks import needs_root

pytestmark = needs_root


@pytest.mark.parametrize("role", [*long("coordinator"), "worker"])
@pytest.mark.parametrize("way", [*long("both"), "mute", "deaf"])
def test_node_that_is_cut_off_is_dropped_and_rejoins(make_cluster, role, way):
    cluster = make_cluster(5).begin()
    node = cluster.role(role)
    cluster.watch(via=[node])
    if way != "deaf":
        cluster.cut([node], cluster.without(node))
    if way != "mute":
        cluster.cut(cluster.without(node), [node])
    cluster.goes_on(cluster.without(node))
    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize("role", ["coordinator", *long("keeper")])
@pytest.mark.sample
def test_broken_link_between_two_nodes_that_both_reach_etcd(make_cluster, role):
    cluster = make_cluster(5).begin(CORTEX)
    one, other = cluster.role(role), cluster.role("worker")
    cluster.cut([one], [other])
    cluster.cut([other], [one])

    def set_aside():
        return {node["name"] for node in cluster.status()["nodes"] if node["state"] == "SET_ASIDE"}

    if role == "coordinator":
        cluster.watchers[0].wait_for("recovery")
    else:
        # If their regions do not touch, only saves need the link, and one of them leaves with no rollback.
        wait_until(lambda: set_aside() & {one.name, other.name}, "one of the two to be set aside")
    cluster.goes_on()
    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_replicas_of_copies_that_the_others_cannot_reach(make_cluster):
    """The coordinator reaches all. Of the rest, one half cannot reach the other."""
    cluster = make_cluster(5).begin(CORTEX)
    others = cluster.without(cluster.role("coordinator"))
    cluster.cut(others[:2], others[2:])
    cluster.watchers[0].wait_for("recovery")
    cluster.goes_on()
    reasons = [node["reason"] for node in cluster.status()["nodes"] if node["state"] == "SET_ASIDE"]
    assert len(reasons) == 2 and all("cannot reach" in reason for reason in reasons)
    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize("companion", [*long("worker"), "keeper"])
def test_minority_with_the_coordinator_publishes_nothing(make_cluster, companion):
    """Two machines could hold two copies. If both are keepers, they even have etcd's quorum."""
    cluster = make_cluster(5).begin()
    minority = [cluster.role("coordinator"), cluster.role(companion)]
    inside = cluster.watch(via=minority, on=minority[0])
    inside.wait_for("saved")
    cluster.partition(minority)

    cluster.goes_on(cluster.without(*minority))
    wait_until(lambda: "Waiting" in inside.errors, "the minority to say that it waits")
    outside = cluster.watchers[0].events()
    recovery = outside.index(cluster.watchers[0].wait_for("recovery"))
    assert all(event in outside[:recovery] for event in inside.events("saved") + inside.events("recovery"))

    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_even_split_waits_until_it_heals(make_cluster):
    cluster = make_cluster(4).begin()
    cluster.partition(cluster.nodes[:2])
    cluster.waits_because("too few keepers")
    heard = cluster.heard()
    cluster.waits_because("too few keepers")
    assert cluster.heard() == heard
    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.parametrize(
    "rule",
    [
        "numgen random mod 100 lt 3 drop",
        *long("meta l4proto tcp numgen random mod 3000 0 reject with tcp reset"),
    ],
)
def test_lost_packets_and_reset_connections(make_cluster, rule):
    cluster = make_cluster(4).begin()
    for node in cluster.nodes:
        cluster.network.filter(node.host, rule)
    for _ in range(5):
        cluster.goes_on()
    cluster.network.heal()
    cluster.goes_on(cluster.nodes)
    cluster.finish()
