"""Nodes as processes of this machine, each with a loopback address and a machine's name of its own."""

import contextlib
import json
import random
import subprocess
from ipaddress import IPv4Address
from pathlib import Path

from benchmark import HALO, halo


class LocalCluster(contextlib.ExitStack):
    def __init__(self, folder: Path, size: int):
        super().__init__()
        self.folder, self.file = folder, f"--cluster={folder}/cluster.toml"
        self.processes: dict[str, subprocess.Popen] = {}
        first = IPv4Address(f"127.{random.randrange(1, 255)}.{random.randrange(200)}.1")
        self.addresses = [f"{first + node}:7400" for node in range(size)]
        halo("cluster", "init", *self.addresses, "--out", folder / "cluster.toml")

    def add_address(self) -> int:
        """For a node that the cluster's file does not list. Returns its number."""
        self.addresses.append(f"{IPv4Address(self.addresses[-1].split(':')[0]) + 1}:7400")
        return len(self.addresses) - 1

    def start(self, node: int, *more_options: str) -> None:
        name = f"n{node}"
        options = [f"--data={self.folder / name}", f"--address={self.addresses[node]}", "--threads=1"]
        command = [HALO, "node", self.file, f"--name={name}", f"--machine={name}", *options, *more_options]
        with (self.folder / f"{name}.log").open("w") as log:
            self.processes[name] = self.enter_context(subprocess.Popen(command, stdout=log, stderr=log))

    def status(self) -> dict:
        return json.loads(halo("status", self.file, "--json"))

    def kill_all(self) -> None:
        for process in list(self.processes.values()):
            process.kill()

    def __exit__(self, *exception):
        self.kill_all()
        return super().__exit__(*exception)
