"""A cluster on loopback, each node with a machine's name of its own. Any release can run it."""

import json
import os
import signal
import socket
import subprocess
import time
from pathlib import Path

from _common import HALO, must


def free_port():
    with socket.socket() as s:
        s.bind(("127.0.0.1", 0))
        return s.getsockname()[1]


def wait_for(test, seconds, pause=2):
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(pause)
    return result


class Cluster:
    def __init__(self, size=3, program=HALO):
        self.file, self.nodes = Path("cluster.toml").resolve(), {}
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(size)]
        must(
            "cluster",
            "init",
            *self.addresses,
            "--etcd-client-port=0",
            "--etcd-peer-port=0",
            "--out",
            self.file,
            program=program,
        )
        self.start(program=program)

    def start(self, *which, program=HALO):
        for i in which or range(len(self.addresses)):
            with open(f"n{i}.log", "a") as log:
                self.nodes[i] = subprocess.Popen(
                    [
                        program,
                        "node",
                        f"--cluster={self.file}",
                        f"--data={Path(f'n{i}').resolve()}",
                        f"--address={self.addresses[i]}",
                        f"--name=n{i}",
                        f"--machine=m{i}",
                        "--threads=1",
                        "--memory-limit=2GiB",
                    ],
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def kill(self, *which):
        for i in which or list(self.nodes):
            node = self.nodes.pop(i)
            if node.poll() is None:
                os.killpg(node.pid, signal.SIGKILL)
            node.wait()
        time.sleep(1)  # etcd ends with its node

    def submit(self, *args, program=HALO):
        """Waits for the run's end. Returns its number and the `done` event."""
        run = must("submit", *args, "--cluster", self.file, "--json", program=program).events("submitted")[0][
            "run"
        ]
        return int(run), must("watch", "--cluster", self.file, "--json", program=program).done

    def status(self):
        return json.loads(must("status", "--cluster", self.file, "--json").out)

    def files(self, run, pattern="*"):
        return sorted(Path().glob(f"n*/vault/{run:016x}/{pattern}"))

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill()
