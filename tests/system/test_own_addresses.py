"""A node that is given no --address finds itself in the cluster file, as docs/cluster.md relies on."""

import contextlib
import re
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


def test_an_ipv6_host_gets_the_usual_port(tmp_path):
    hosts = ("[fd00::1]", "fd00::2", "[fd00::3]:7500")
    written = halo("cluster", "init", *hosts, "--out", tmp_path / "cluster.toml").output
    assert re.findall(r"--address (\S+)", written) == ["[fd00::1]:7400", "[fd00::2]:7400", "[fd00::3]:7500"]


@needs_root
def test_an_ipv6_host_is_declared_gone_without_its_port(tmp_path):
    addresses = [f"[fd00::{number}]:7400" for number in (1, 2, 3)]
    halo("cluster", "init", *addresses, "--out", file := tmp_path / "cluster.toml")
    with contextlib.closing(Namespace()) as machine:
        machine.run("ip -6 addr add fd00::1/128 dev lo nodad")
        words = ("node", "--cluster", file, "--address", addresses[0], "--data", tmp_path / "data")
        with Process(*words, "--threads=1", prefix=machine.prefix):
            words = ("cluster", "recover", "--cluster", file, "--gone", "[fd00::2]", "fd00::3")
            halo(*words, prefix=machine.prefix)


@needs_root
@pytest.mark.parametrize(("host", "code"), [("six", 1), ("[fd00::2]", 0)])
def test_the_doctor_refuses_a_name_that_has_only_an_ipv6_address(tmp_path, host, code):
    (tmp_path / "hosts").write_text("127.0.0.1 localhost\nfd00::2 six\n")
    halo("cluster", "init", f"{host}:7400", "--out", file := tmp_path / "cluster.toml")
    with contextlib.closing(Namespace()) as machine:
        machine.run(f"mount --bind {tmp_path}/hosts /etc/hosts; ip -6 addr add fd00::2/128 dev lo nodad")
        words = ("doctor", "--cluster", file, "--data", tmp_path / "data", "--address", f"{host}:7400")
        assert ("no IPv4 address" in halo(*words, prefix=machine.prefix, code=code).output) == bool(code)
