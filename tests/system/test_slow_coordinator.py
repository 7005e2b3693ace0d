"""A coordinator whose link carries very little."""

import time

import pytest

from cluster import JUMPERS
from harness import Scenario
from networks import needs_root


@needs_root
@pytest.mark.long
def test_the_sound_machines_go_on(make_cluster):
    cluster = make_cluster(4)
    for node in cluster.nodes:
        node.start()
    # This makes the metadata about 50 kB.
    cluster.submit(Scenario("jumpers", 400, "side=12 jump=5", 7), "--keep-every=1", "--watch", save_every=1)
    cluster.submit(JUMPERS, save_every=5)
    cluster.watch()
    cluster.goes_on()
    machine = cluster.network._machines[cluster.role("coordinator").host]
    machine.run("ip link set eth0 gso_max_segs 1")
    machine.run("tc qdisc add dev eth0 root tbf rate 256kbit burst 4k latency 400ms")
    time.sleep(30)  # for saves that were under way
    saves, deadline = len(cluster.logged("is saved")), time.monotonic() + 150
    while len(cluster.logged("is saved")) == saves and time.monotonic() < deadline:
        time.sleep(1)
    assert len(cluster.logged("is saved")) > saves, "no step has been saved for three minutes"
