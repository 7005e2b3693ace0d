"""A machine that answers in another version of the protocol is not gone."""

import contextlib
import socket
import ssl
import struct
import threading

import pytest

from cluster import PORT, Cluster
from harness import wait_until
from networks import Loopback
from test_lost_record import run_to_end, runs, start

GREETING_BYTES = 280


@contextlib.contextmanager
def earlier_release_at(node, *, answers_clients=True):
    """Answers each call as 1c83617 does. Gives the greetings that it has answered."""
    answered = []
    keys = node.cluster.folder / "keys"
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "cluster.crt", keys / "cluster.key")

    def serve():
        with contextlib.suppress(OSError):
            while True:
                call, _ = port.accept()
                with contextlib.suppress(OSError), tls.wrap_socket(call, server_side=True) as caller:
                    greeting = caller.recv(GREETING_BYTES)
                    if b"client-" in greeting and not answers_clients:
                        continue
                    answered.append(greeting)
                    caller.sendall(struct.pack("<4sI", b"halo", 2).ljust(GREETING_BYTES, b"\0"))

    with socket.create_server((node.host, PORT)) as port:
        threading.Thread(target=serve, daemon=True).start()
        yield answered
        port.shutdown(socket.SHUT_RDWR)


@pytest.mark.long
def test_recover_waits_until_a_named_machine_with_an_earlier_release_is_switched_off(run_dir):
    with Cluster(run_dir, 3, Loopback()) as cluster:
        start(cluster.nodes)
        run_id = run_to_end(cluster, "first", "--nodes=3")
        cluster.cut_all_power()
        updated, *others = cluster.nodes
        updated.start()
        words = ["cluster", "recover", "--gone", *(node.address for node in others)]
        with earlier_release_at(others[0]), cluster.command(*words, timeout_s=40) as client:
            assert "runs another release" in client.finish(code=1).errors
        assert "is withdrawn" in client.errors
        cluster.ask(*words)
        assert run_id in runs(cluster)


@pytest.mark.long
def test_recover_also_waits_for_an_earlier_release_that_only_the_nodes_reach(run_dir):
    with Cluster(run_dir, 3, Loopback()) as cluster:
        start(cluster.nodes)
        run_id = run_to_end(cluster, "first", "--nodes=3")
        cluster.cut_all_power()
        updated, *others = cluster.nodes
        with earlier_release_at(others[0], answers_clients=False) as answered:
            updated.start()
            wait_until(lambda: answered, "the node's call")
            words = ["cluster", "recover", "--gone", *(node.address for node in others)]
            with cluster.command(*words, timeout_s=90) as client:
                outcome = client.finish(code=None)
        assert outcome.code != 0, "it went on beside a machine that answers"
        assert "runs another release" in outcome.errors
        cluster.ask(*words)
        assert run_id in runs(cluster)
