"""The record: one JSON object a line, each with its time `t` in seconds and its `kind`.

    run      a run that the clients mean to submit: name, model, settings, steps, save_every, keep
    call     a command was started: id, client, run (a name), argv
    line     it printed an event: id, event
    exit     it ended: id, code (null if the recorder ended it), stderr
    export   what an exported file held        knock    a connection without the key
    fault    what the fault driver did         disks    what the disks held after a power cut
    mended   it ended all faults               crash    a node ended by itself
    whole    it found the cluster repaired
    observables  a checksum of each row of such an export
    stall    something was waited for in vain  end      the recording is complete

A call is written before it starts and a line after it is read, so if one entry comes before a call, it
really happened before it.
"""

import json
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field


class Writer:
    """Appends entries from any thread, and keeps none."""

    def __init__(self, path):
        self._file = open(path, "w", buffering=1)  # noqa: SIM115 - it lives as long as the process
        self._lock = threading.Lock()
        self._start = time.monotonic()
        self.add("start", unix_time=time.time())

    def add(self, kind, **fields):
        with self._lock:
            entry = {"t": round(time.monotonic() - self._start, 6), "kind": kind, **fields}
            self._file.write(json.dumps(entry) + "\n")


@dataclass
class Call:
    id: int
    client: str
    run: str
    argv: list
    started: float = 0
    ended: float = float("inf")
    lines: list = field(default_factory=list)  # (time, event)
    code: int | None = None
    stderr: str = ""

    @property
    def verb(self):
        return self.argv[0]

    def option(self, name, default=None):
        return self.argv[self.argv.index(name) + 1] if name in self.argv else default

    def events(self, *names):
        return [event for _, event in self.lines if event.get("event") in names]

    def __str__(self):
        return f"call {self.id} ({self.verb} of {self.run} by {self.client}, at {self.started:.1f} s)"


class Record:
    def __init__(self, entries):
        self.entries = defaultdict(list)
        calls = {}
        for entry in entries:
            if entry["kind"] == "call":
                calls[entry["id"]] = Call(
                    entry["id"], entry["client"], entry["run"], entry["argv"], entry["t"]
                )
            elif entry["kind"] == "line":
                calls[entry["id"]].lines.append((entry["t"], entry["event"]))
            elif entry["kind"] == "exit":
                call = calls[entry["id"]]
                call.ended, call.code, call.stderr = entry["t"], entry["code"], entry["stderr"]
            else:
                self.entries[entry["kind"]].append(entry)
        self.strangers = [call for call in calls.values() if call.client == "stranger"]
        self.calls = [call for call in calls.values() if call.client != "stranger"]
        self.runs = {run["name"]: run for run in self.entries["run"]}

    def calls_of(self, *verbs):
        return [call for call in self.calls if call.verb in verbs]


def read_entries(path):
    with open(path) as file:
        return [json.loads(line) for line in file]
