"""Clients of a cluster that write down what they send and get back, in memory and in clients.jsonl.

A command may fail or time out here. It may then still take effect, so both the attempt and the confirmation
are noted. confirmed_data.py holds the notes against the promises.
"""

import collections
import dataclasses
import json
import random
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path

from cluster import erase_known_history
from harness import Process, Scenario

SAVE_EVERY = 5
KEEP_EVERY = 100
FAR = 100_000  # no run gets there


@dataclass
class Run:
    """All that clients have asked for, and been told, about one submission."""

    name: str
    scenario: Scenario
    imported: Path | None
    id: int | None = None
    confirmed: bool = False
    forget_sent: bool = False
    forgotten: bool = False
    digests: set = field(default_factory=set)  # (step, digest), from any command
    endings: dict = field(default_factory=dict)  # by step: whether no resume was sent since it was first told
    watchers: list = field(default_factory=list)

    def told_step(self):
        steps = [event["step"] for watcher in self.watchers for event in watcher.events("saved")]
        return max([*steps, *(step for step, _ in self.digests)], default=0)

    def __str__(self):
        return f"run {self.name} ({self.id})"


class RecordedClients:
    def __init__(self, cluster):
        self.cluster = cluster
        self.runs = {}  # by name
        self.violations = []
        self.counts = collections.Counter()
        self._lock = threading.Lock()

    def note(self, **what):
        with self._lock, (self.cluster.folder / "clients.jsonl").open("a") as file:
            print(json.dumps({"time": time.strftime("%T"), **what}, default=str), file=file)

    def violate(self, text):
        if text not in self.violations:
            self.violations.append(text)
            self.note(violation=text)

    def start(self, *words, at=None, timeout_s=30):
        """With `at`, the client runs on that machine, has its files, and asks it first.

        It knows nothing of earlier answers, so that a side with stale metadata does go on.
        """
        erase_known_history(at.file if at else self.cluster.file)
        if at is None:
            return self.cluster.command(*words, timeout_s=timeout_s)
        where = [f"--cluster={at.file}", f"--via={at.address}", f"--timeout={timeout_s}"]
        return Process(*words, *where, prefix=at.prefix)

    def call(self, *words, at=None, timeout_s=30):
        """A client that is told to wait is killed after the time-out too."""
        with self.start(*words, at=at, timeout_s=timeout_s) as client:
            deadline = time.monotonic() + timeout_s
            while client.popen.poll() is None and time.monotonic() < deadline:
                time.sleep(0.02)
        self.counts[f"{words[0]} {'confirmed' if client.code == 0 else 'failed'}"] += 1
        self.note(sent=words, at=at and at.name, code=client.code, got=client.output, errors=client.errors)
        return client

    def status(self, **where):
        """None if the cluster does not answer. Its `runs` are by name."""
        client = self.call("status", "--json", **where)
        if client.code != 0:
            return None
        status = json.loads(client.output)
        listed = status.get("runs", [])
        if sum(run["phase"] == "RUN_ACTIVE" for run in listed) > 1:
            self.violate("one status shows two active runs")
        status["runs"] = {run["definition"]["name"]: run for run in listed}
        for name, shown in status["runs"].items():
            run = self.runs[name]
            self._note_id(run, int(shown["run"]))
            if "saved_step" in shown:
                ended = shown["phase"] in ("RUN_DONE", "RUN_STOPPED") and not shown.get("reason")
                self._note_step(run, int(shown["saved_step"]), shown["digest"], ended)
        return status

    def submit(self, steps=FAR, *options, imported=False, **where):
        number = len(self.runs) + 1
        scenario = Scenario("jumpers", steps, "side=6 jump=2", seed=number)
        run = self.runs[f"r{number}"] = Run(
            f"r{number}", scenario, self._write_csv(number) if imported else None
        )
        words = [*scenario.arguments(), "--name", run.name, "--json", *options]
        words += ["--save-every", SAVE_EVERY, "--keep-every", KEEP_EVERY]
        client = self.call("submit", *words, *(["--import", run.imported] if imported else []), **where)
        for event in client.events("submitted"):
            self._note_id(run, int(event["run"]))
            run.confirmed = True
        return run

    def watch(self, run, at=None):
        run.watchers.append(self.start("watch", "--run", run.id, "--json", at=at, timeout_s=900))
        self.cluster.watchers.append(run.watchers[-1])
        return run.watchers[-1]

    def stop(self, run, *options, **where):
        """Returns the step, if that was confirmed."""
        for event in self.call("stop", "--run", run.id, "--json", *options, **where).events("stopped"):
            if event.get("digest"):
                self._note_step(run, event["step"], event["digest"], ended=True)
                return event["step"]
        return None

    def resume(self, run, steps=FAR, **where):
        run.endings = dict.fromkeys(run.endings, False)
        run.scenario = dataclasses.replace(run.scenario, steps=steps)
        return self.call("resume", "--run", run.id, "--steps", steps, "--json", **where).code == 0

    def forget(self, run, **where):
        run.forget_sent = True
        run.forgotten |= self.call("forget", "--run", run.id, **where).code == 0

    def _note_id(self, run, run_id):
        for other in list(self.runs.values()):
            if other is not run and other.id == run_id:
                self.violate(f"{run.name} has the id of {other}")
        run.id = run_id

    @staticmethod
    def _note_step(run, step, digest, ended):
        run.digests.add((step, digest))
        if ended:
            run.endings.setdefault(step, True)

    def _write_csv(self, seed):
        draw = random.Random(seed)
        rows = [",".join(f"{draw.uniform(0, 5.9):.4f}" for _ in "xyz") for _ in range(200)]
        file = self.cluster.folder / f"import{seed}.csv"
        file.write_text("\n".join(["x,y,z", *rows, ""]))
        return file
