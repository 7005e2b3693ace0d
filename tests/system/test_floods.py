"""Callers without the key may slow a node down. They may not take its descriptors or its memory, nor those of
its etcd, nor keep anybody out."""

import collections
import contextlib
import itertools
import os
import re
import resource
import socket
import ssl
import struct
import threading
from pathlib import Path

import pytest

from cluster import Cluster, Node
from harness import PATIENCE_S, Process, halo, wait_until
from known_bugs import expect
from networks import Loopback

PORT, ETCD_PORT, ETCD_PEER_PORT = 7400, 7410, 7411
MIB = 2**20
IP_BIND_ADDRESS_NO_PORT = 24


@contextlib.contextmanager
def lone_node(folder, *options, prefix=()):
    """Gives its folder in /proc and its host. It waits for two other keepers, and so runs no etcd."""
    network = Loopback()
    hosts = [network.add_machine()[0] for _ in range(3)]
    file = folder / "cluster.toml"
    halo("cluster", "init", *hosts, "--out", file)
    words = [f"--cluster={file}", f"--data={folder / 'data'}", f"--address={hosts[0]}:{PORT}", "--threads=1"]
    with Process("node", *words, *options, prefix=prefix) as node:

        def listens():
            assert node.popen.poll() is None, node.errors
            with socket.socket() as probe:
                return probe.connect_ex((hosts[0], PORT)) == 0

        wait_until(listens, "the node")
        yield Path(f"/proc/{node.popen.pid}"), hosts[0]


def most_during_flood(host, calls, words, measure, port=PORT):
    """Every caller says the words, and then stays silent."""
    _, most_files = before = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    most = 0
    with contextlib.ExitStack() as held:
        held.callback(resource.setrlimit, resource.RLIMIT_NOFILE, before)
        for _ in range(min(calls, most_files - 200)):
            try:
                held.enter_context(socket.create_connection((host, port), timeout=5)).sendall(words)
            except TimeoutError:
                break
            except ConnectionError:
                pass
            most = max(most, measure())
    return most


def test_silent_callers_leave_a_node_descriptors_for_its_files(tmp_path):
    limit = 256
    with lone_node(tmp_path, prefix=["prlimit", f"--nofile={limit}"]) as (process, host):
        most = most_during_flood(host, 3 * limit, b"", lambda: len(list((process / "fd").iterdir())))
    expect(most < limit, "the node had no descriptor left")


def test_greetings_that_never_end_do_not_fill_a_nodes_memory(tmp_path):
    hello = b"\x01" + (65000).to_bytes(3, "big") + bytes(63996)
    records = b"".join(b"\x16\x03\x01\x3e\x80" + hello[at : at + 16000] for at in range(0, len(hello), 16000))
    with lone_node(tmp_path, "--memory-limit=100MiB") as (process, host):

        def resident_bytes():
            return 1024 * int(re.search(r"VmRSS:\s+(\d+)", (process / "status").read_text())[1])

        most = most_during_flood(host, 2500, records, resident_bytes)
    expect(most < 100 * MIB, f"the node took {most // MIB} MiB")


def test_silent_callers_cannot_make_etcd_hold_any_number_of_connections(run_dir):
    with Cluster(run_dir, 3, Loopback()) as cluster:
        for node in cluster.nodes:
            node.start()
        cluster.status()
        node = wait_until(lambda: next(filter(Node.etcd_pids, cluster.nodes), None), "a member of etcd")
        most = 0
        with contextlib.suppress(FileNotFoundError, IndexError):  # etcd may be bootstrapped anew at any time
            files = Path(f"/proc/{node.etcd_pids()[0]}/fd")
            most = most_during_flood(node.host, 1500, b"", lambda: len(os.listdir(files)), ETCD_PORT)
    expect(most < 1000, f"etcd held {most} descriptors")


def client_hello():
    """The first bytes of a caller that speaks TLS well, and has no key."""
    sent = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="node").do_handshake()
    return sent.read()


@pytest.mark.parametrize("port", [PORT, ETCD_PORT, ETCD_PEER_PORT])
def test_callers_that_stall_after_a_byte_take_few_descriptors_of_a_node_and_its_etcd(run_dir, port):
    with Cluster(run_dir, 1, Loopback()) as cluster:
        (node,) = cluster.nodes
        node.start()
        cluster.status()
        folders = [f"/proc/{pid}/fd" for pid in (node.process.pid, *node.etcd_pids())]
        assert len(folders) == 2

        def descriptors():
            with contextlib.suppress(FileNotFoundError):  # etcd may be bootstrapped anew at any time
                return sum(len(os.listdir(folder)) for folder in folders)
            return 0

        before = descriptors()
        most = most_during_flood(node.host, 1500, b"\x16", descriptors, port)
    assert most < before + 200


@contextlib.contextmanager
def flood_from_many_hosts(doors, words, held):
    """Keeps so many calls open, from 250 hosts, and replaces a thousand of them in each second."""
    _, most_files = before = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    held = min(held, most_files - 200)
    calls = collections.deque()
    over = threading.Event()

    def call_again_and_again():
        for number, door in zip(range(600_000), itertools.cycle(doors)):
            if over.wait(0.001 if len(calls) == held else 0):
                return
            call = socket.socket()
            call.settimeout(0.01)
            # With these two it uses up no ports that other tests need.
            call.setsockopt(socket.IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1)
            call.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            with contextlib.suppress(OSError):
                call.bind((f"127.255.0.{1 + number % 250}", 0))
                call.connect(door)
                call.sendall(words)
            calls.append(call)
            if len(calls) > held:
                calls.popleft().close()

    thread = threading.Thread(target=call_again_and_again)
    thread.start()
    try:
        wait_until(lambda: len(calls) >= held, "the flood")
        yield
    finally:
        over.set()
        thread.join()
        for call in calls:
            call.close()
        resource.setrlimit(resource.RLIMIT_NOFILE, before)


@pytest.mark.parametrize("words", [b"", client_hello()], ids=["silent", "hello"])
def test_a_node_and_its_etcd_rejoin_through_a_flood_from_many_hosts(run_dir, words):
    with Cluster(run_dir, 3, Loopback()) as cluster:
        for node in cluster.nodes:
            node.start()
        wait_until(lambda: len(cluster.logged("is serving")) >= 3, "etcd's members")
        *flooded, late = cluster.nodes
        late.kill()
        doors = [(node.host, port) for node in flooded for port in (PORT, ETCD_PORT, ETCD_PEER_PORT)]
        with flood_from_many_hosts(doors, words, held=9000):
            before = len(cluster.logged(f"member on {late.address} is serving"))
            late.start()
            wait_until(
                lambda: len(cluster.logged(f"member on {late.address} is serving")) > before, "its member"
            )
            wait_until(lambda: len(cluster.status()["nodes"]) == 3, "its return")


def test_a_flood_that_repeats_a_clients_first_bytes_keeps_no_client_out(run_dir):
    with Cluster(run_dir, 1, Loopback()) as cluster, socket.create_server(("127.0.0.1", 0)) as eavesdropper:
        (node,) = cluster.nodes
        eavesdropper.settimeout(PATIENCE_S)
        via = f"--via=127.0.0.1:{eavesdropper.getsockname()[1]}"
        with Process("status", cluster.file, via), eavesdropper.accept()[0] as call:
            words = call.recv(1 << 16)
        node.start()
        cluster.status()
        with flood_from_many_hosts([(node.host, PORT)], words, held=3000):
            answer = halo("status", cluster.file, "--timeout=20", code=None)
    expect(answer.code == 0, answer.errors)


def test_calls_that_were_overheard_before_a_node_started_keep_no_client_out(run_dir):
    with Cluster(run_dir, 1, Loopback()) as cluster, contextlib.ExitStack() as held:
        (node,) = cluster.nodes
        with socket.create_server((node.host, PORT)) as eavesdropper, contextlib.ExitStack() as clients:
            eavesdropper.settimeout(PATIENCE_S)
            for _ in range(12):
                clients.enter_context(Process("status", cluster.file, f"--timeout={PATIENCE_S}"))
            overheard = []
            while len(overheard) < 800:
                with eavesdropper.accept()[0] as call:
                    overheard.append(call.recv(1 << 16))
        node.start()
        cluster.status()
        for words in overheard:
            held.enter_context(socket.create_connection((node.host, PORT))).sendall(words)
        answer = halo("status", cluster.file, "--timeout=10", code=None)
    expect(answer.code == 0, answer.errors)


def test_a_flood_that_repeats_a_call_to_the_nodes_own_address_keeps_no_client_out(run_dir):
    with Cluster(run_dir, 1, Loopback()) as cluster:
        (node,) = cluster.nodes
        with socket.create_server((node.host, PORT)) as eavesdropper:
            eavesdropper.settimeout(PATIENCE_S)
            with Process("status", cluster.file), eavesdropper.accept()[0] as call:
                words = call.recv(1 << 16)
        node.start()
        cluster.status()
        with flood_from_many_hosts([(node.host, PORT)], words, held=3000):
            halo("status", cluster.file, "--timeout=20")
