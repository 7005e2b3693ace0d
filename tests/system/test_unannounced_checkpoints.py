"""Faults that come after a node has joined, while the run rests on a state that no client knows of."""

import dataclasses
import re

import pytest

from cluster import JUMPERS
from confirmed_data import eventually
from harness import wait_until

pytestmark = [pytest.mark.long, pytest.mark.timeout(900)]

SAVE_EVERY = 1000
SCENARIO = dataclasses.replace(JUMPERS, steps=1000 * SAVE_EVERY)  # An endless run could not keep its saves.


def first_steps(cluster):
    """Of every epoch so far, in order."""
    lines = sorted(cluster.logged("begins at step"))  # Lines begin with the time.
    return [int(re.search(r"begins at step (\d+)", line)[1]) for line in lines]


def await_save_after(cluster, step):
    cluster.watchers[0].wait_for("saved", lambda event: event["step"] > step)


def join(cluster):
    """Returns a new node once it steps, and the step of the unannounced checkpoint."""
    joiner = cluster.add_node()
    joiner.start()
    wait_until(lambda: cluster.logged(f" on {len(cluster.nodes)} nodes"), "the node to get work")
    step = int(re.search(r"step (\d+)", max(cluster.logged("is stored, in case")))[1])
    assert step % SAVE_EVERY, "the node joined at a saved step"
    return joiner, step


def delete_shards(cluster, step):
    shards = [shard for node in cluster.nodes for shard in node.shards(step)]
    assert shards
    for shard in shards:
        shard.unlink()


@pytest.mark.parametrize(
    "also",
    [
        "nothing",
        "again",
        "unannounced checkpoint lost",
        "last save lost",
        "coordinator lost",
        "stop",
        "stop now",
    ],
)
def test_a_joiner_dies_before_the_next_save(make_cluster, also):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.start()
    cluster.submit(SCENARIO, "--keep-every", SAVE_EVERY, save_every=SAVE_EVERY)
    cluster.watch()
    await_save_after(cluster, 0)
    coordinator = cluster.role("coordinator")
    joiner, unannounced_checkpoint = join(cluster)
    saved = unannounced_checkpoint - unannounced_checkpoint % SAVE_EVERY
    if also in ("unannounced checkpoint lost", "last save lost"):
        delete_shards(cluster, unannounced_checkpoint if also == "unannounced checkpoint lost" else saved)
    epochs = len(first_steps(cluster))
    joiner.kill()

    if also.startswith("stop"):
        cluster.ask("stop", *(["--now"] if also == "stop now" else []))
        cluster.ask("resume")
        cluster.watchers.pop().__exit__()
        cluster.watch()
    else:
        wait_until(lambda: len(first_steps(cluster)) > epochs, "a recovery")
        assert first_steps(cluster)[epochs] == unannounced_checkpoint or also == "unannounced checkpoint lost"
    if also == "again":
        joiner.start()
        wait_until(lambda: len(cluster.logged(" on 5 nodes")) > 1, "the node to get work again")
        joiner.kill()
    if also == "coordinator lost":
        coordinator.kill()
    await_save_after(cluster, first_steps(cluster)[-1])
    if also == "last save lost":
        cluster.ask("stop")
        assert eventually(lambda: cluster.logged(f"step {saved} is recomputed"))
    print(
        "epochs began at",
        first_steps(cluster),
        "and the first unannounced checkpoint was",
        unannounced_checkpoint,
    )
    cluster.finish()
