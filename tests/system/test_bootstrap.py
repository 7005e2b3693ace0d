"""A cluster is bootstrapped once. Keepers that have lost their disks never put an empty one in its place."""

import json
import signal

import pytest

from cluster import JUMPERS, long
from harness import halo, wait_until


def wipe(nodes):
    for node in nodes:
        node.kill()
    for node in nodes:
        node.swap_disk()


def status_by(cluster, file, *options, code=0):
    return halo(
        "status", "--json", f"--cluster={file}", *options, code=code, prefix=cluster.network.client_prefix
    )


def recover_and_finish(cluster, gone):
    cluster.waits_because("halo cluster recover")
    cluster.ask("cluster", "recover", "--gone", *(node.address for node in gone))
    cluster.goes_on(cluster.nodes)
    cluster.finish()


def test_keepers_that_are_all_wiped_wait_for_the_survivors(make_cluster):
    cluster = make_cluster(5)
    unused_file = cluster.copy_files("client")
    for node in cluster.nodes:
        node.file = cluster.copy_files(f"files-of-{node.name}")
    cluster.begin(JUMPERS, "--copies", 4)
    keepers, survivors = cluster.nodes[:3], cluster.nodes[3:]
    for watcher in cluster.watchers:  # Only the keepers' own files can then tell them of the cluster.
        watcher.popen.send_signal(signal.SIGSTOP)
    cluster.cut_all_power()
    wipe(keepers)
    for node in keepers:
        node.start()
    wait_until(
        lambda: "no metadata" in status_by(cluster, unused_file, "--timeout=8", code=1).errors, "the reason"
    )
    assert not any(node.etcd_pids() for node in keepers)

    for watcher in cluster.watchers:
        watcher.popen.send_signal(signal.SIGCONT)
    for node in survivors:
        node.start()
    recover_and_finish(cluster, keepers)


@pytest.mark.parametrize("absence", ["paused", *long("killed")])
def test_keepers_with_no_trace_of_the_cluster_give_way_to_its_survivors(make_cluster, absence):
    """They cannot tell this from a first start. What they form holds nothing, and ends at the first word."""
    cluster = make_cluster(5)
    unused_file = cluster.copy_files("unused")
    cluster.begin(JUMPERS, "--copies", 4)
    keepers, survivors = cluster.nodes[:3], cluster.nodes[3:]
    for watcher in cluster.watchers:
        watcher.popen.send_signal(signal.SIGSTOP)
    for node in survivors:
        node.signal(signal.SIGSTOP if absence == "paused" else signal.SIGKILL)
    wipe(keepers)
    for node in keepers:
        node.file = unused_file
        node.start()
    assert not json.loads(status_by(cluster, unused_file).output).get("runs")

    for node in survivors:
        node.signal(signal.SIGCONT) if absence == "paused" else node.start()
    wait_until(lambda: not any(node.etcd_pids() for node in keepers), "the empty cluster to end")
    for watcher in cluster.watchers:
        watcher.popen.send_signal(signal.SIGCONT)
    recover_and_finish(cluster, keepers)


def test_a_client_that_has_used_the_cluster_is_not_served_by_an_empty_one(make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.file = cluster.copy_files(f"files-of-{node.name}")
    unused_file = cluster.copy_files("unused")
    for node in cluster.nodes:
        node.start()
    cluster.submit(JUMPERS)
    wipe(cluster.nodes)
    for node in cluster.nodes:
        node.file = unused_file
        node.start()
    status_by(cluster, unused_file)
    wait_until(
        lambda: "halo cluster init" in status_by(cluster, cluster.file, "--timeout=8", code=1).errors,
        "the reason",
    )
