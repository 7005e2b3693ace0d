"""A voter's metadata that is out of date, or lost with one machine, must not cost a run that has ended."""

import contextlib

from cluster import JUMPERS, PORT
from harness import Process, Scenario, wait_until

SHORT = Scenario(JUMPERS.model, 20, JUMPERS.settings)


def start(nodes):
    for node in nodes:
        node.start()


def await_voters(cluster, nodes):
    def are_the_voters():
        latest = max(cluster.logged("is kept on"), default="")  # Lines begin with the time.
        return latest.count(f":{PORT}") == len(nodes) and all(node.address in latest for node in nodes)

    wait_until(are_the_voters, "those nodes to be the voters")


def finish_a_run(cluster, nodes, *options):
    cluster.ask("submit", *SHORT.arguments(), "--nodes", nodes, *options)
    return cluster.ask("watch", "--json").done


def assert_is_kept(cluster, done, via, copies=2):
    assert cluster.status().get("runs"), "the run has vanished"
    assert cluster.ask("watch", "--json", via=via).done["digest"] == done["digest"]
    wait_until(lambda: cluster.status()["runs"][-1].get("machines", 0) >= copies, "the lost copies")
    cluster.verify()
    assert not cluster.logged("recomputes run"), "every shard had a copy left"


def with_own_files(cluster, nodes):
    """No node then learns of the voters from what another has written beside the keys."""
    for node in nodes:
        node.file = cluster.copy_files(f"files-of-{node.name}")


@contextlib.contextmanager
def slow_to_call(cluster, nodes):
    """Freezes the nodes until the others say that they wait. Those must not go on alone."""

    def count(text):
        return len(cluster.logged(text))

    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(node.frozen())
        bootstraps = count("bootstrapping generation")
        yield
        wait_until(
            lambda: count("may hold newer metadata") or count("bootstrapping generation") > bootstraps,
            "the others",
        )
        assert count("bootstrapping generation") == bootstraps, (
            "a store was bootstrapped from the stale metadata"
        )


def test_recover_at_a_voter_that_was_away_keeps_its_successors_metadata(make_cluster):
    cluster = make_cluster(3)
    away, *destroyed = first = list(cluster.nodes)
    successor = cluster.add_node()
    with_own_files(cluster, cluster.nodes)
    start(first)
    await_voters(cluster, first)
    cluster.status()
    away.kill()
    successor.start()
    await_voters(cluster, [*destroyed, successor])
    done = finish_a_run(cluster, 3, "--copies", 3)

    for node in destroyed:
        node.kill()
    with slow_to_call(cluster, [successor]):
        away.start()
        words = [
            "cluster",
            "recover",
            f"--cluster={away.file}",
            "--gone",
            *(node.address for node in destroyed),
        ]
        recovery = Process(*words, "--timeout=280", prefix=cluster.network.client_prefix)
    with recovery:
        recovery.finish()
    destroyed[0].swap_disk()
    destroyed[0].start()
    assert_is_kept(cluster, done, [away], copies=3)


def test_old_disk_and_wiped_former_voter_give_way_to_the_present_voters(make_cluster):
    cluster = make_cluster(2)
    old, wiped = cluster.nodes
    later = [cluster.add_node(), cluster.add_node()]
    with_own_files(cluster, cluster.nodes)
    unused_file = cluster.copy_files("unused")
    start([old, wiped])
    cluster.status()
    snapshot = old.copy_disk()
    start(later)
    await_voters(cluster, cluster.nodes)
    done = finish_a_run(cluster, 4)
    cluster.ask("drain", wiped.name)

    with slow_to_call(cluster, later):
        for node, disk in [(wiped, None), (old, snapshot)]:
            node.kill()
            node.swap_disk(disk)
            node.file = unused_file
        start([old, wiped])
    await_voters(cluster, cluster.nodes)
    assert_is_kept(cluster, done, [old])


def test_nodes_of_one_machine_do_not_take_every_voters_seat(make_cluster):
    cluster = make_cluster(6)
    *containers, other = cluster.nodes
    for node in containers:
        node.machine = "a"
    start(containers)
    await_voters(cluster, containers)
    other.start()
    wait_until(lambda: len(cluster.status()["nodes"]) == 6, "the other machine")
    done = finish_a_run(cluster, 6)

    for node in containers:
        node.kill()
    gone = [node.address for node in containers]
    cluster.ask("cluster", "recover", "--gone", *gone, timeout_s=60)
    containers[0].swap_disk()
    containers[0].start()
    assert_is_kept(cluster, done, [other])
