"""Faults drawn at random, with no wait for the recovery from the last. One disk at a time goes back."""

import random
import signal
import time

import pytest

from cluster import CORTEX, JUMPERS, long
from networks import needs_root


def strike(cluster, draw):
    node, other = draw.sample(cluster.nodes, 2)
    faults = [
        node.kill,
        node.cut_power,
        lambda: node.running() and node.signal(signal.SIGSTOP),
        lambda: cluster.cut([node], [other]),
        lambda: cluster.partition([node]),
        lambda: cluster.partition([node, other]),
        cluster.cut_all_power,
    ]
    draw.choice(faults)()


def mend(cluster):
    cluster.network.heal()
    for node in cluster.nodes:
        if node.running():
            node.signal(signal.SIGCONT)
        else:
            node.start()


@needs_root
@pytest.mark.parametrize("seed", [2, *long(0, 1, *range(3, 30))])  # 2 once lost the model
def test_rounds_of_random_faults(make_cluster, seed):
    draw = random.Random(seed)
    cluster = make_cluster(draw.randint(3, 7)).begin([JUMPERS, CORTEX][seed % 2])
    for _ in range(3):
        node = draw.choice(cluster.nodes)
        copy = draw.choice([node.copy_disk(), None])
        for _ in range(3):
            strike(cluster, draw)
            time.sleep(draw.choice([0, 0.2, 2, 6]))
            if draw.random() < 0.5:
                mend(cluster)
        node.kill()
        node.swap_disk(copy)
        mend(cluster)
        cluster.goes_on(cluster.nodes)
    cluster.finish()
