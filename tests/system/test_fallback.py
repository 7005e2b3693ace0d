"""What makes the loss of a saved step rare and cheap: the save before it, and reading idle copies."""

import dataclasses
import itertools

import pytest

from cluster import JUMPERS, RECOMPUTED
from harness import wait_until


def test_losing_both_replicas_of_a_shard_goes_back_one_save(make_cluster):
    cluster = make_cluster(5).begin(JUMPERS, save_every=20)
    (stopped,) = cluster.ask("stop", "--json").events("stopped")
    cluster.watchers[0].wait_for("stopped")
    before_last = cluster.heard()[-2]["step"]
    cluster.cut_all_power()
    held = {node: {file.name for file in node.shards(stopped["step"])} for node in cluster.nodes}
    losers = next(pair for pair in itertools.combinations(cluster.nodes, 2) if held[pair[0]] & held[pair[1]])
    for node in losers:
        for file in node.shards():
            file.unlink()
    for node in cluster.nodes:
        node.start()

    for watcher in cluster.watchers:
        watcher.finish(code=1)
    cluster.watchers.clear()
    cluster.ask("resume")
    recovery = cluster.watch().wait_for("recovery", lambda event: RECOMPUTED in event["reason"])
    assert recovery["from_step"] == before_last
    cluster.goes_on(cluster.nodes)
    cluster.finish()


@pytest.mark.long
def test_losing_both_replicas_of_an_earlier_runs_shard_goes_back_one_save(make_cluster):
    test_losing_both_replicas_of_a_shard_after_the_end_goes_back_one_save(make_cluster, later_runs=1)


@pytest.mark.long
def test_losing_both_replicas_of_a_shard_after_the_end_goes_back_one_save(make_cluster, later_runs=0):
    cluster = make_cluster(5)
    for node in cluster.nodes:
        node.start()
    first = cluster.submit(dataclasses.replace(JUMPERS, steps=100), "--watch", save_every=20)["run"]
    for _ in range(later_runs):
        cluster.ask("submit", *dataclasses.replace(JUMPERS, steps=2).arguments(), "--watch")
    cluster.cut_all_power()
    held = {node: {file.name for file in node.shards(100)} for node in cluster.nodes}
    losers = next(pair for pair in itertools.combinations(cluster.nodes, 2) if held[pair[0]] & held[pair[1]])
    for node in losers:
        for file in node.shards():
            file.unlink()
    for node in cluster.nodes:
        node.start()
    cluster.ask("resume", "--run", first, "--steps=120")
    recovery = cluster.watch().wait_for("recovery", lambda event: RECOMPUTED in event["reason"])
    assert recovery["from_step"] == 80


def test_damage_to_a_copy_that_nobody_reads_is_mended(make_cluster):
    cluster = make_cluster(2).begin(JUMPERS, "--keep", 5)
    cluster.finish()
    file = cluster.nodes[0].shards(5)[0]
    sound = file.read_bytes()
    file.write_bytes(bytes([sound[0] ^ 1]) + sound[1:])
    wait_until(lambda: file.read_bytes() == sound, "the copy to be made again")
