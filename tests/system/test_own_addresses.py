"""A node that is given no --address finds itself in the cluster file, as docs/cluster.md relies on."""

import contextlib
from pathlib import Path

import pytest

from harness import Process, Scenario, halo, wait_until
from networks import Namespace, needs_root

HOSTS = [f"host{number}.lab.test" for number in range(1, 6)]


@needs_root
@pytest.mark.parametrize("number", [1, 2, 4], ids=["first_keeper", "keeper", "other_node"])
@pytest.mark.parametrize("own_line", ["198.18.0.{}", "127.0.1.1"], ids=["address", "as_debian_writes_it"])
def test_a_node_takes_the_address_under_which_it_is_listed(tmp_path, number, own_line):
    addresses = [(own_line if other == number else "198.18.0.{}").format(other) for other in range(1, 6)]
    (tmp_path / "hosts").write_text(
        "".join(f"{a} {host}\n" for a, host in zip(addresses, HOSTS, strict=True))
    )
    halo("cluster", "init", *HOSTS, "--out", file := tmp_path / "cluster.toml")
    with contextlib.closing(Namespace()) as machine:
        machine.run(
            f"mount --bind {tmp_path}/hosts /etc/hosts; ip link add eth0 type veth peer name eth1;"
            f"ip addr add 198.18.0.{number}/24 dev eth0; ip link set eth0 up; ip link set eth1 up"
        )
        words = ("node", "--cluster", file, "--data", tmp_path / "data", "--threads=1")
        with Process(*words, prefix=machine.prefix) as node:
            wait_until(lambda: "listening on" in node.errors, "the node to start")
            assert f"listening on {HOSTS[number - 1]}:7400," in node.errors


def test_a_submission_looks_for_its_origin_where_it_looks_for_the_cluster(make_cluster):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(Scenario("jumpers", 10, "side=12"), "--watch")
    stale = Path(cluster.copy_files("stale"))
    for node in cluster.nodes:
        stale.write_text(stale.read_text().replace(node.address, node.address.split(":")[0] + ":9"))
    (stale.parent / "keys" / "known.toml").unlink(missing_ok=True)
    options = ("--cluster", stale, "--via", cluster.nodes[0].address, "--steps=20", "--watch")
    halo("submit", "--from", stale, *options, prefix=cluster.network.client_prefix)
