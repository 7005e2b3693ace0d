"""Whoever lacks the keys or speaks another protocol is refused and logged, and the run goes on."""

import contextlib
import dataclasses
import random
import re
import shutil
import socket
import ssl
import subprocess

from checks import check_equals_reference
from harness import Scenario, halo, processes_using, start_run, wait_until

ENDLESS = Scenario("jumpers", 10**9, "side=18 jump=6")


def listening_addresses(folder):
    """Of the run's nodes and etcd."""
    table = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    pids = processes_using(folder)
    rows = [(row.split()[3], re.search(r"pid=(\d+)", row)) for row in table.splitlines()]
    return [address.rsplit(":", 1) for address, pid in rows if pid and int(pid[1]) in pids]


def send(address, data, context=None):
    """Returns once the other side has hung up."""
    connection = socket.create_connection(address, timeout=120)
    with contextlib.suppress(ConnectionError, ssl.SSLError), contextlib.ExitStack() as stack:
        connection = stack.enter_context(context.wrap_socket(connection) if context else connection)
        connection.sendall(data)
        while connection.recv(4096):
            pass


def tls(keys=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    if keys:
        context.load_cert_chain(keys / "cluster.crt", keys / "cluster.key")
    return context


def refusals(folder):
    return (folder / "logs" / "node0.log").read_text().lower().count("refused")


def test_intruders_are_refused_and_the_run_goes_on(run_dir, tmp_path):
    garbage = random.Random(1).randbytes(100_000)
    stranger = tmp_path / "stranger" / "cluster.toml"
    with start_run(ENDLESS, run_dir, "--nodes", 3, "--save-every", 50) as first:
        first.wait_for("saved")
        addresses = listening_addresses(run_dir)
        assert len(addresses) == 5, "three nodes, and etcd's two ports"
        assert {host for host, _ in addresses} == {"127.0.0.1"}
        node = re.search(r"127\.0\.0\.1:\d+", (run_dir / "cluster.toml").read_text())[0]

        halo("cluster", "init", node, "--out", stranger)
        shutil.copy(run_dir / "cluster.toml", stranger)
        for address in addresses:
            send(address, garbage)
            send(address, b"GET /version HTTP/1.0\r\n\r\n", tls())
        attacks = {
            "garbage": lambda: send(node.split(":"), garbage),
            "no key": lambda: send(node.split(":"), garbage, tls()),
            "a wrong key": lambda: halo("stop", stranger, "--timeout", 2, code=1),
            "the key, and another protocol": lambda: send(node.split(":"), garbage, tls(run_dir / "keys")),
        }
        for name, attack in attacks.items():
            before = refusals(run_dir)
            attack()
            wait_until(lambda before=before: refusals(run_dir) > before, f"a refusal of {name} in the log")

        latest = first.events("saved")[-1]["step"]
        first.wait_for("saved", lambda event: event["step"] > latest)
        first.popen.terminate()
        first.finish(code=1)
    assert not first.events("recovery")
    steps = first.events("saved")[-1]["step"] + 1
    last = halo("resume", run_dir, "--steps", steps, "--json")
    check_equals_reference(dataclasses.replace(ENDLESS, steps=steps), first, last)
