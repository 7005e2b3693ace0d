"""Two trials of etcd by itself, for journal/etcd-old-disks.md. Usage: etcd_alone.py PATH_OF_ETCD"""

import base64
import json
import shutil
import socket
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path


def free_url():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return f"http://127.0.0.1:{probe.getsockname()[1]}"


class Members:
    def __init__(self, folder, count, *flags):
        self.folder, self.flags, self.running = Path(folder), flags, {}
        self.peers = [free_url() for _ in range(count)]
        self.clients = [free_url() for _ in range(count)]

    def start(self, *members):
        cluster = ",".join(f"m{i}={url}" for i, url in enumerate(self.peers))
        for i in members:
            command = [
                sys.argv[1],
                f"--name=m{i}",
                f"--data-dir={self.folder / str(i)}",
                f"--initial-cluster={cluster}",
                f"--listen-peer-urls={self.peers[i]}",
                f"--initial-advertise-peer-urls={self.peers[i]}",
                f"--listen-client-urls={self.clients[i]}",
                f"--advertise-client-urls={self.clients[i]}",
            ]
            self.running[i] = subprocess.Popen([*command, *self.flags], stderr=subprocess.DEVNULL)

    def kill(self, *members):
        for process in [self.running.pop(i) for i in members]:
            process.kill()
            process.wait()

    def call(self, member, verb, **fields):
        body = json.dumps({key: base64.b64encode(text.encode()).decode() for key, text in fields.items()})
        for _ in range(3000):
            try:
                return json.load(
                    urllib.request.urlopen(f"{self.clients[member]}/v3/kv/{verb}", body.encode())
                )
            except OSError:
                time.sleep(0.005)
        raise TimeoutError


def old_disk(folder):
    etcd = Members(folder, 3)
    etcd.start(0, 1, 2)
    etcd.call(0, "put", key="saved", value="100")
    etcd.kill(0, 1, 2)
    shutil.copytree(etcd.folder / "1", etcd.folder / "old")
    etcd.start(0, 1)
    etcd.call(0, "put", key="saved", value="200")
    etcd.kill(0, 1)
    shutil.rmtree(etcd.folder / "1")
    (etcd.folder / "old").rename(etcd.folder / "1")
    etcd.start(1, 2)
    value = base64.b64decode(etcd.call(1, "range", key="saved")["kvs"][0]["value"]).decode()
    etcd.kill(1, 2)
    print(f"200 was confirmed; a linearizable read now gives {value}")


def start_up_seconds(count, *flags):
    with tempfile.TemporaryDirectory() as folder:
        etcd = Members(folder, count, *flags)
        began = time.monotonic()
        etcd.start(*range(count))
        etcd.call(0, "put", key="a", value="b")
        seconds = time.monotonic() - began
        etcd.kill(*range(count))
        return seconds


with tempfile.TemporaryDirectory() as scratch:
    old_disk(scratch)
FAST = ("--heartbeat-interval=20", "--election-timeout=100")
for trial in [(3,), (1,), (1, *FAST), (1, *FAST, "--unsafe-no-fsync")]:
    times = [start_up_seconds(*trial) for _ in range(9)]
    print(trial, f"median {statistics.median(times):.2f} s, {min(times):.2f} to {max(times):.2f}")
