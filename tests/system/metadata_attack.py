"""A cluster whose metadata and disks can be put back or wiped, with its operator and its recorded clients."""

import contextlib
import json
import re
import shutil
import signal
import subprocess
from pathlib import Path

from confirmed_data import ConfirmedData, eventually
from harness import wait_until
from recorded_clients import RecordedClients


def copy(source, target):
    """Most of etcd's log is zeros."""
    shutil.rmtree(target, ignore_errors=True)
    if source is not None and source.exists():
        subprocess.run(["cp", "--archive", "--sparse=always", source, target], check=True)


class MetadataAttack:
    """Each node has a cluster file and keys of its own, which are part of its disk."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.clients = RecordedClients(cluster)
        self.confirmed = ConfirmedData(self.clients)
        self.paused = set()
        self._started = set()  # and not killed since
        self._snapshots = 0
        self._unused_files = Path(cluster.copy_files("unused-files")).parent
        for node in cluster.nodes:
            self.give_files(node)

    def add_nodes(self, count):
        nodes = [self.cluster.add_node() for _ in range(count)]
        for node in nodes:
            self.give_files(node)
        return nodes

    def give_files(self, node):
        """Those of the clients, as they are now."""
        shutil.rmtree(self.cluster.folder / f"files-of-{node.name}", ignore_errors=True)
        node.file = Path(self.cluster.copy_files(f"files-of-{node.name}"))

    def note(self, fault, nodes):
        self.clients.counts[fault] += len(nodes)
        self.clients.note(fault=fault, nodes=[node.name for node in nodes])

    def start(self, nodes):
        """Also wakes those that are paused."""
        self._check_processes()
        self._started.update(nodes)
        self.note("started", nodes)
        for node in nodes:
            node.signal(signal.SIGCONT) if node in self.paused else node.start()
            self.paused.discard(node)

    def pause(self, nodes):
        self.note("paused", nodes)
        for node in nodes:
            node.signal(signal.SIGSTOP)
            self.paused.add(node)

    def kill(self, nodes):
        """All at the same moment."""
        self._check_processes()
        self._started.difference_update(nodes)
        self.note("killed", nodes)
        for node in nodes:
            if node.running():
                node.signal(signal.SIGSTOP)
        for node in nodes:
            node.kill()
            self.paused.discard(node)

    def snapshot(self, nodes):
        """Of the nodes' disks, all at the same moment. Returns the folder of each."""
        self._snapshots += 1
        folders = {node: self.cluster.folder / f"snapshot{self._snapshots}-of-{node.name}" for node in nodes}
        with contextlib.ExitStack() as stack:
            for node in nodes:
                if node.running() and node not in self.paused:
                    stack.enter_context(node.frozen())
            for node, folder in folders.items():
                folder.mkdir()
                copy(node.data, folder / "data")
                copy(node.file.parent, folder / "files")
        self.note("snapshot", nodes)
        return folders

    def put_back_metadata(self, node, snapshot=None):
        """Without a snapshot, the node has no metadata."""
        self.note("old metadata" if snapshot else "no metadata", [node])
        if node.data.exists():
            copy(snapshot and snapshot / "data" / "keeper", node.data / "keeper")

    def put_back_disk(self, node, snapshot=None):
        """Without a snapshot, the disk is empty and the files are unused ones."""
        self.note("old disk" if snapshot else "empty disk", [node])
        copy(snapshot and snapshot / "data", node.data)
        copy(snapshot / "files" if snapshot else self._unused_files, node.file.parent)

    def put_back_disks(self, snapshots):
        self.kill(list(snapshots))
        with self.confirmed.excusing_destroyed_files():
            for node, snapshot in snapshots.items():
                self.put_back_disk(node, snapshot)

    def recover(self, gone=(), at=None, timeout_s=60):
        names = ["--gone", *(node.address for node in gone)] if gone else []
        return self.clients.call("cluster", "recover", *names, at=at, timeout_s=timeout_s).code == 0

    def recover_again(self, gone, at):
        """A sketch shows that a run is missing, so the cluster waits for one more `recover`."""

        def is_refused():
            asked = self.clients.call("status", at=at, timeout_s=15)
            return asked.code != 0 and re.search("the metadata lacks run.*halo cluster recover", asked.errors)

        assert eventually(is_refused, 90)
        assert self.recover(gone, at=at, timeout_s=120)

    def members(self, at=None, timeout_s=10):
        status = self.clients.status(at=at, timeout_s=timeout_s)
        return {node["name"] for node in status["nodes"]} if status else set()

    def gather(self, nodes, patience_s=90):
        """Whether all these nodes become members of one cluster."""
        return eventually(lambda: self.members() >= {node.name for node in nodes}, patience_s)

    def bring_in(self, nodes):
        """Starts them, and waits until they have joined. The cluster may then give no status."""

        def joins(node):
            return len(self.cluster.logged(f"node {node.name} has joined"))

        before = {node: joins(node) for node in nodes}
        self.start(nodes)
        assert eventually(lambda: all(joins(node) > before[node] for node in nodes), 90)

    def await_voters(self, nodes):
        def are_the_voters():
            latest = max(self.cluster.logged("is kept on"), default="")  # Lines begin with the time.
            return set(latest.split("is kept on ")[-1].split(", ")) == {node.address for node in nodes}

        wait_until(are_the_voters, "those nodes to be the voters")

    def _check_processes(self):
        for node in self._started:
            if not node.running():
                self.clients.violate(f"node {node.name} has ended by itself: {node.process.returncode}")

    def finish(self):
        """Checks every promise."""
        self.confirmed.check()
        self._check_processes()
        watchers = [watcher for run in self.clients.runs.values() for watcher in run.watchers]
        self.clients.counts["steps watched"] = sum(len(watcher.events("saved")) for watcher in watchers)
        print("counts:", json.dumps(self.clients.counts, sort_keys=True))
        assert not self.clients.violations, "\n".join(self.clients.violations)
