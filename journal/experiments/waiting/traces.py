"""Reads the files that trace.patch writes."""

from pathlib import Path

import numpy as np

STEP, SEND = 1, 4
WAKE, BEGIN, END, SENT, RECEIVED, PLAN, REACHED = range(16, 23)
EVENT = np.dtype(
    [("at", "f8")]
    + [(name, "f4") for name in ("wall", "cpu", "codec", "capture")]
    + [(name, "u4") for name in ("state", "a", "b")]
    + [("type", "u2"), ("core", "u2")]
)


def of(events, kind):
    return events[events["type"] == kind]


class Trace:
    """Each matrix has a row for each node, and a column for each state."""

    def __init__(self, folder):
        nodes = []
        for path in Path(folder).glob("*.trace"):
            events = np.fromfile(path, EVENT, count=path.stat().st_blocks * 512 // EVENT.itemsize)
            events = events[events["at"] > 0]
            nodes.append(events[np.argsort(events["at"], kind="stable")])
        self.nodes = sorted(nodes, key=lambda events: of(events, REACHED)["b"][0])
        self.jobs = [events[events["type"] < WAKE] for events in self.nodes]
        self.wall = self.sum(lambda jobs: jobs["wall"])
        self.cpu = self.sum(lambda jobs: jobs["cpu"])
        self.capture = self.sum(lambda jobs: jobs["capture"] * jobs["cpu"] / jobs["wall"])
        self.agents = self.sum(lambda jobs: jobs["a"] * (jobs["type"] == STEP)) + 1
        self.work = self.cpu - self.capture
        self.peers = [[[] for _ in self.wall[0]] for _ in nodes]
        for node, events in enumerate(self.nodes):
            for state, peer in of(events, RECEIVED)[["state", "a"]].tolist():
                self.peers[node][state].append(peer)

    def sum(self, value):
        return np.array([np.bincount(jobs["state"], value(jobs)) for jobs in self.jobs])
