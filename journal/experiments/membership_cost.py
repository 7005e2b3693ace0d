"""What it costs to know that nodes are alive: a lease each in etcd, or heartbeats to the coordinator.

Usage: membership_cost.py BUILD_FOLDER NODES. Prints CPU time as a percentage of one core.
"""

import http.client
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def free_ports(count):
    sockets = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    ports = [one.getsockname()[1] for one in sockets]
    for one in sockets:
        one.close()
    return ports


def cpu_seconds(pid):
    threads = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(thread.read_text().split()[0]) for thread in threads) / 1e9


def start(*command):
    return subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def leases(etcd, folder, nodes):
    """One member, no TLS, one connection: all of which flatters it."""
    client, peer = (f"http://127.0.0.1:{port}" for port in free_ports(2))
    urls = [f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
    member = start(etcd, f"--data-dir={folder}/etcd", f"--listen-peer-urls={peer}", *urls)
    try:
        time.sleep(4)
        connection = http.client.HTTPConnection(client.removeprefix("http://"))

        def call(path, **fields):
            connection.request("POST", f"/v3/lease/{path}", json.dumps(fields))
            return json.load(connection.getresponse())

        granted = [call("grant", TTL=60)["ID"] for _ in range(nodes)]
        before, begun = cpu_seconds(member.pid), time.monotonic()
        for count, lease in enumerate(granted * 10):
            time.sleep(max(0, begun + count / nodes - time.monotonic()))
            call("keepalive", ID=lease)
        print(f"leases, one renewal a second each: etcd {(cpu_seconds(member.pid) - before) * 10:.1f}%")
    finally:
        member.kill()


def heartbeats(halo, folder, nodes):
    addresses = [f"127.0.0.1:{port}" for port in free_ports(nodes)]
    file = f"{folder}/cluster.toml"
    subprocess.run([halo, "cluster", "init", *addresses[:3], "--out", file], check=True, capture_output=True)
    running = {
        f"n{index}": start(
            *(halo, "node", f"--cluster={file}", f"--data={folder}/{index}", f"--address={address}"),
            *(f"--name=n{index}", f"--machine=n{index}", "--threads=1"),
        )
        for index, address in enumerate(addresses)
    }
    try:
        time.sleep(20)
        status = json.loads(subprocess.check_output([halo, "status", f"--cluster={file}", "--json"]))
        pids = [node.pid for node in running.values()]
        tasks = [task for pid in pids for task in Path(f"/proc/{pid}/task").glob("*/children")]
        members = [int(child) for task in tasks for child in task.read_text().split()]
        before = {pid: cpu_seconds(pid) for pid in pids + members}
        time.sleep(10)
        used = {pid: round((cpu_seconds(pid) - seconds) * 10, 2) for pid, seconds in before.items()}
        print(
            f"heartbeats of {len(status['nodes'])}: coordinator {used[running[status['coordinator']].pid]}%"
        )
        print(
            f"  median node {sorted(used.values())[nodes // 2]}%, keepers {[used[pid] for pid in pids[:3]]}%"
        )
        print(f"  etcd members {[used[pid] for pid in members]}%")
    finally:
        for node in running.values():
            node.kill()
            node.wait()


with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
    programs = Path(sys.argv[1]) / "bin"
    leases(os.environ.get("HALO_ETCD", programs / "etcd"), scratch, int(sys.argv[2]))
    heartbeats(programs / "halo", scratch, int(sys.argv[2]))
