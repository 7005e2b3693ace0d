"""The promises about confirmed data, as checks on what RecordedClients were told and on the disks."""

import contextlib
import dataclasses
import glob
import re
import time

from checks import joined
from harness import halo
from recorded_clients import KEEP_EVERY

PATIENCE_S = 150  # for copies to be made, and for lost steps to be recomputed
TRAILER_BYTES = 32


def eventually(look, patience_s=PATIENCE_S):
    """The first true value of look(), or its last."""
    deadline = time.monotonic() + patience_s
    while not (found := look()) and time.monotonic() < deadline:
        time.sleep(0.5)
    return found


def files_in(folder, pattern):
    """Unlike Path.glob, this passes over a folder that is deleted meanwhile."""
    return [folder / name for name in glob.glob(pattern, root_dir=folder)]


class ConfirmedData:
    def __init__(self, clients):
        self.clients, self.cluster = clients, clients.cluster
        self._states = {}  # by run's name: the reference's `state` events, by step
        self._trailers = {}  # by the name of a file
        self._destroyed = set()  # (run id, step); step 0 has the model and the imported state

    def check_names(self):
        """A name is never used for two contents. Call it often, since files come and go."""
        for file in files_in(self.cluster.folder, "n*/vault/*/*"):
            with contextlib.suppress(OSError):
                name, trailer = f"{file.parent.name}/{file.name}", file.read_bytes()[-TRAILER_BYTES:]
                if self._trailers.setdefault(name, trailer) != trailer:
                    self.clients.violate(f"the name {name} has had two contents")
        self.clients.counts["names of files"] = len(self._trailers)

    @contextlib.contextmanager
    def excusing_destroyed_files(self):
        """Use it around a loss of disks. Only what has a copy left is owed without being recomputed."""

        def files():
            found = files_in(self.cluster.folder, "n*/vault/*/*")
            return {(file.parent.name, file.name) for file in found if file.suffix != ".sketch"}

        before = files()
        yield
        self._destroyed |= {(int(run, 16), int(name.split("-")[0])) for run, name in before - files()}

    def check(self):
        """Every node that holds anything must have joined. Stops the active run."""
        for name, shown in self._listed().items():
            if shown["phase"] == "RUN_ACTIVE":
                self.clients.stop(self.clients.runs[name], timeout_s=PATIENCE_S)
        listed = self._listed()
        self.check_names()
        earlier = set(self.cluster.logged("recomputes run"))
        for run in self.clients.runs.values():
            if run.forgotten:
                self._check_forgotten(run, listed)
            elif run.name in listed:
                self._check_kept(run, listed[run.name])
            elif run.confirmed and not run.forget_sent:
                self.clients.violate(f"{run} was confirmed, and has vanished")
            self._check_bits(run)
        self._check_recomputed(set(self.cluster.logged("recomputes run")) - earlier)

    def _check_recomputed(self, lines):
        """Recomputing would hide that the nodes themselves had deleted a kept step."""
        for line in lines:
            run_id, step = map(int, re.search(r"run (\d+) from step \d+ to step (\d+)", line).groups())
            self.clients.counts["steps recomputed"] += 1
            if step % KEEP_EVERY == 0 and (run_id, step) not in self._destroyed:
                self.clients.violate(f"kept step {step} of run {run_id} was deleted, and by no fault")

    def _listed(self):
        status = self.clients.status(timeout_s=PATIENCE_S)
        assert status, "the cluster does not answer"
        return status["runs"]

    def _check_forgotten(self, run, listed):
        if run.name in listed:
            return self.clients.violate(f"{run} was forgotten, and is back")
        folders = [node.data for node in self.cluster.nodes if node.running()]
        if not eventually(lambda: not any(files_in(data, f"vault/{run.id:016x}/*") for data in folders)):
            self.clients.violate(f"{run} was forgotten, and its files stay")

    def _check_kept(self, run, shown):
        saved, kept = int(shown.get("saved_step", 0)), {int(step) for step in shown.get("kept_steps", [])}
        if shown["phase"] not in ("RUN_STOPPED", "RUN_DONE"):
            return self.clients.violate(f"{run} is {shown['phase']}: {shown.get('reason')}")
        if saved < run.told_step():
            self.clients.violate(f"{run} was told as saved at step {run.told_step()}, and is at {saved}")
        for step in set(range(KEEP_EVERY, saved + 1, KEEP_EVERY)) - kept:
            self.clients.violate(f"{run} has lost kept step {step}")
        for step in {step for step, is_final in run.endings.items() if is_final} - kept:
            self.clients.violate(f"{run} ended at step {step}, was not resumed since, and has lost that step")
        if (run.id, 0) in self._destroyed:
            self.clients.counts["runs whose first state or model a fault destroyed"] += 1
            return self.clients.forget(run)
        self.clients.counts["runs checked"] += 1
        if kept and not eventually(lambda: self._verifies(run, kept)):
            self.clients.violate(f"{run} does not verify")
        if run.imported and not eventually(lambda: self._has_its_import(run)):
            self.clients.violate(f"{run} has lost its imported state, or copies of it")
        self._check_history(run, saved)

    def _verifies(self, run, kept):
        client = self.clients.call("verify", "--run", run.id, "--json", timeout_s=60)
        verified = {(event["step"], event["digest"]) for event in client.events("verified")}
        if client.code != 0 or not kept <= {step for step, _ in verified}:
            return False
        run.digests |= verified
        self.clients.counts["kept steps verified"] += len(kept)
        return True

    def _has_its_import(self, run):
        shown = self._listed()[run.name]
        return not shown.get("warning") and shown.get("machines", 0) >= 2

    def _check_history(self, run, saved):
        watcher = self.clients.watch(run)
        eventually(lambda: watcher.popen.poll() is not None)
        if len(joined(watcher.events("saved"), "ledger")) != saved:
            self.clients.violate(f"the history of {run} is not told up to step {saved}")

    def _check_bits(self, run):
        told = [watcher.events("saved") for watcher in run.watchers]
        digests = run.digests | {(event["step"], event["digest"]) for events in told for event in events}
        states = self._reference(run, max((step for step, _ in digests), default=0))
        for step, digest in digests:
            if step != 0 and digest != states[step]["digest"]:
                self.clients.violate(f"step {step} of {run} was told with other bits")
        for events in filter(None, told):
            steps = [event["step"] for event in events]
            if steps != sorted(set(steps)):
                self.clients.violate(f"a watcher of {run} saw a step twice, or out of order")
            expected = [states[step] for step in range(1, max(steps) + 1)]
            for key in ("ledger", "observables"):
                if joined(events, key) != joined(expected, key):
                    self.clients.violate(f"a watcher of {run} got another {key} than the reference")

    def _reference(self, run, last_step):
        if last_step > max(self._states.get(run.name, [0])):
            words = dataclasses.replace(run.scenario, steps=last_step).arguments()
            words += ["--import", run.imported] if run.imported else []
            events = halo("reference", *words, "--save-every", 1, "--json").events("state")
            self._states[run.name] = {event["step"]: event for event in events}
        return self._states.get(run.name, {})
