"""One run, and the clients that use it at once, each through a node drawn anew for every command."""

import csv
import re
import threading
import time
from random import Random

import parade
from workloads import draw_options


class Stalled(Exception):
    """Something that the cluster owes did not come in time."""


class Run:
    def __init__(self, caller, nodes, workload, name, folder, patience_s):
        self.caller, self.nodes, self.workload, self.name = caller, nodes, workload, name
        self.folder, self.patience_s = folder, patience_s
        self.random = Random(name)
        self.options = draw_options(workload, self.random)
        self.first_steps = workload.steps - self.random.choice([0, 100])  # the rest is an extension
        self.number = None
        self.over = threading.Event()
        self.is_wanted = threading.Lock()  # held by whoever needs the run not to be forgotten

    def conduct(self):
        """Submits the run, brings it to its end, and reads it back."""
        self.caller.writer.add(
            "run",
            name=self.name,
            model=self.workload.model,
            settings=self.workload.settings,
            steps=self.workload.steps,
            save_every=self.options["--save-every"],
            keep=self.options["--keep"],
        )
        self.number = self.insist("submit", self.submit).events("submitted")[0]["run"]
        habits = [
            self.watch_on,
            self.watch_in_snatches,
            self.look_back,
            self.ask_status,
            self.read,
            self.repeat,
        ]
        clients = [threading.Thread(target=self.keep_doing, args=(habit,)) for habit in habits]
        for client in clients:
            client.start()
        try:
            self.operate()
        finally:
            self.over.set()
            for client in clients:
                client.join()
        self.insist("the whole history", lambda: self.ask("auditor", "watch", "--json"))
        self.read_back()

    def read_back(self):
        self.insist("two sound copies", lambda: self.ask("auditor", "verify", "--json"), has_two_copies)
        self.insist("an export", lambda: self.export("auditor"))

    def forget(self):
        self.ask("operator", "forget")

    def ask(self, client, verb, *words, **limits):
        run = [] if verb in ("submit", "status") else ["--run", self.number]
        return self.caller.ask(
            client, self.name, [verb, *words, *run], self.random.choice(self.nodes), **limits
        )

    def insist(self, what, attempt, is_good=lambda call: True):
        deadline = time.monotonic() + self.patience_s
        while (call := attempt()).code != 0 or not is_good(call):
            if time.monotonic() > deadline:
                raise Stalled(f"{what} of {self.name}: {call.stderr}")
            time.sleep(0.5)
        return call

    def submit(self, client="operator", **limits):
        options = [word for option in self.options.items() for word in option]
        definition = self.workload.definition(self.first_steps)
        return self.ask(client, "submit", *definition, "--name", self.name, *options, **limits)

    def status(self, client, **limits):
        call = self.ask(client, "status", "--json", **limits)
        runs = call.lines[0][1].get("runs", []) if call.code == 0 else []
        return next((run for run in runs if int(run["run"]) == self.number), None)

    def operate(self):
        """Stops the run up to twice, resumes it, and extends it, until its last step is saved."""
        stops = sorted(self.random.sample(range(self.workload.steps), self.random.randrange(3)))
        saved, deadline, status = -1, time.monotonic() + self.patience_s, None
        while time.monotonic() < deadline:
            time.sleep(0.3)
            if not (status := self.status("operator")):
                continue
            if (step := int(status.get("saved_step", 0))) > saved:
                saved, deadline = step, time.monotonic() + self.patience_s
            if status["phase"] == "RUN_FAILED":
                break
            if status["phase"] == "RUN_DONE" and saved == self.workload.steps:
                return
            if status["phase"] in ("RUN_DONE", "RUN_STOPPED"):
                extension = ["--steps", self.workload.steps] if saved >= self.first_steps else []
                self.ask("operator", "resume", "--json", *extension)
            elif stops and saved >= stops[0]:
                stops.pop(0)
                self.ask("operator", "stop", "--json", *self.random.choice([[], [], ["--now"]]))
        reason = status and f"{status['phase']} {status['reason']}"
        raise Stalled(f"a step of {self.name} after {saved}: {reason}")

    def keep_doing(self, habit):
        """A habit is a generator that yields the seconds to rest between its commands."""
        for rest_s in habit():
            if self.over.wait(rest_s):
                return

    def watch(self, client, draw_seconds, *options):
        seen = 0
        while True:
            words = ["watch", "--json", "--from", seen + 1, *options]
            call = self.ask(client, *words, seconds=draw_seconds(), until=self.over)
            seen = max([seen] + [event["step"] for event in call.events("saved")])
            yield 0.2

    def watch_on(self):
        return self.watch("steady watcher", lambda: float("inf"), "--timeout", 10**6)

    def watch_in_snatches(self):
        return self.watch("fickle watcher", lambda: self.random.uniform(0.3, 4))

    def look_back(self):
        while True:
            yield self.random.uniform(1, 4)
            start = self.random.randrange(self.workload.steps // 2)
            self.ask("latecomer", "watch", "--json", "--from", start, seconds=3, until=self.over)

    def ask_status(self):
        while True:
            self.status("onlooker", until=self.over)
            yield 0.5

    def repeat(self):
        while True:
            yield self.random.uniform(1, 5)
            self.submit("repeater", until=self.over)

    def read(self):
        while True:
            yield self.random.uniform(1, 3)
            self.ask("reader", "verify", "--json", until=self.over)
            self.export("reader", until=self.over)

    def export(self, client, **limits):
        path = self.folder / "export.csv"
        fields = ["--fields", "diameter"] if self.workload.model in ("cortex", "jumpers") else []
        call = self.ask(client, "export", "--format", "csv", "--out", path, *fields, **limits)
        if call.code == 0:
            step = int(re.search(r"\(step (\d+)\)", call.stderr)[1])
            self.caller.writer.add("export", run=self.name, step=step, **summarise(path, self.workload.model))
        for file in self.folder.glob("export.*"):
            file.unlink()
        return call


def has_two_copies(verify):
    return all(event["machines"] >= 2 for event in verify.events("verified"))


def summarise(path, model):
    with open(path, newline="") as file:
        rows = list(csv.DictReader(file))
    summary = {"agents": len(rows), "ids": len({row["id"] for row in rows})}
    if model == "parade":
        summary["fingerprint"] = parade.fingerprint([row[name] for name in parade.COLUMNS] for row in rows)
    return summary
