"""What `halo drain` has released can be shut down or wiped at once, until no first machine is left."""

import contextlib
import json

import pytest

from cluster import JUMPERS, PORT
from harness import halo, wait_until


def drain(cluster, nodes):
    with contextlib.ExitStack() as stack:
        for client in [stack.enter_context(cluster.command("drain", node.name)) for node in nodes]:
            client.finish()


def destroy(nodes):
    for node in nodes:
        node.cut_power()
    for node in nodes:
        node.swap_disk()


def runs_found_by_files(cluster):
    """As a client sees them that has only the cluster's files, and is given no node."""
    status = halo("status", "--json", cluster.file, "--timeout=280", prefix=cluster.network.client_prefix)
    return json.loads(status.output)["runs"]


def voters(cluster):
    latest = max(cluster.logged("is kept on"))  # Lines begin with the time.
    return [node for node in cluster.nodes if f"{node.host}:{PORT}" in latest]


@pytest.mark.sample
def test_two_of_four_are_drained_and_shut_down_with_no_rollback(make_cluster):
    cluster = make_cluster(4).begin()
    draining_nodes = [cluster.role("coordinator"), cluster.role("keeper")]
    recoveries = cluster.heard("recovery")
    drain(cluster, draining_nodes)
    assert not any(node.etcd_pids() for node in draining_nodes)
    destroy(draining_nodes)
    assert len(runs_found_by_files(cluster)) == 1
    cluster.goes_on(cluster.without(*draining_nodes))
    assert cluster.heard("recovery") == recoveries
    cluster.finish()


def test_all_five_voters_of_eight_are_drained_and_wiped(make_cluster):
    cluster = make_cluster(8).begin()
    draining_nodes = voters(cluster)
    assert len(draining_nodes) == 5
    drain(cluster, draining_nodes)
    cluster.cut_all_power()
    for node in draining_nodes:
        node.swap_disk()
    for node in cluster.without(*draining_nodes):
        node.start()
    assert len(runs_found_by_files(cluster)) == 1
    cluster.goes_on(cluster.without(*draining_nodes))
    cluster.finish()


def test_every_machine_is_replaced_in_turn_and_newcomers_find_the_cluster(make_cluster):
    """No files are shared: each machine gets a copy of the operator's when it is set up."""
    cluster = make_cluster(3)
    first_file = cluster.copy_files("first")
    for node in cluster.nodes:
        node.file = cluster.copy_files(f"files-of-{node.name}")
    cluster.begin(JUMPERS)
    first = list(cluster.nodes)

    def add(file=None, *options):
        node = cluster.add_node()
        node.file, node.options = file or cluster.copy_files(f"files-of-{node.name}"), options
        node.start()
        cluster.goes_on([node for node in cluster.nodes if node.running()])

    for node in first:
        add()
        drain(cluster, [node])
        destroy([node])
        assert len(runs_found_by_files(cluster)) == 1
    add()
    add(first_file, f"--via={cluster.nodes[-1].address}")
    cluster.finish()


def test_the_metadata_keeps_two_machines_even_with_no_run(make_cluster):
    cluster = make_cluster(2)
    for node in cluster.nodes:
        node.start()
    with cluster.command("drain", "n0") as client:
        assert "too few machines" in client.finish(code=1).errors


def test_a_node_that_first_starts_when_every_keeper_is_gone_is_called_by_the_cluster(make_cluster):
    """`halo cluster init` was given its address. Its own files name only the keepers."""
    cluster = make_cluster(6)
    keepers, successors, late = cluster.nodes[:3], cluster.nodes[3:5], cluster.nodes[5]
    late.file = cluster.copy_files("unused")

    def listed():
        return {
            node["name"]
            for node in json.loads(cluster.ask("status", "--json", via=successors).output)["nodes"]
        }

    for node in cluster.without(late):
        node.start()
    wait_until(lambda: len(listed()) == 5, "the first nodes")
    drain(cluster, keepers)
    destroy(keepers)
    late.start()
    wait_until(lambda: late.name in listed(), "the late node")
