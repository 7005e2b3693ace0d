"""Adds episodes to the driver's: a disk that hangs, and a history or a kept step that loses every copy.

It is meant for runs whose histories have many log segments.
"""

import tempfile
import time
import zlib
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import faults
from driver import AIMS, Driver
from machines import flip_a_bit

COPIES_OF_A_LOG_SEGMENT = 3
HANG_IS_NOTICED_S = 40
LOSS_IS_NOTICED_S = 10


class StorageDriver(Driver):
    def episodes(self):
        usual = [self.one, self.several, self.blackout]
        losses = [self.lose_history, self.lose_history, self.lose_history, self.lose_a_kept_step]
        return [*usual, self.hang_a_disk, *losses]

    def hang_a_disk(self):
        """Every write to it blocks, etcd's too. The run must go on meanwhile, and then without it."""
        victim = self.hit(faults.hung_disk, self.draw(*AIMS), 1)
        if self.draw(True, False):
            time.sleep(self.random.uniform(0, HANG_IS_NOTICED_S))
        else:
            self.await_progress(f"while the disk of {victim.name} hangs")

    def lose_history(self):
        """Of the newest run that has log segments, or of the one before, which has ended."""
        self.insist(self.runs_with_log_segments, "a log segment of history")
        run = self.random.choice(self.runs_with_log_segments())
        with run.is_wanted:
            if run not in self.recorder.runs:
                return
            lost = self.choose_log_segments(run)
            self.await_copies(run, lost, "before any was lost")
            last_step = self.lookout.latest(run.name)
            self.read_history(run, last_step, "watch")
            self.read_history(run, last_step, "export")
            log_segments = self.log_segments(run)
            self.destroy(
                "lost_history", [p for name in lost for paths in log_segments[name].values() for p in paths]
            )
            with ThreadPoolExecutor() as pool:
                reading = pool.submit(self.read_history, run, last_step, self.draw(*READERS))
                self.disturb_the_recomputing()
                reading.result()
            self.mend()
            self.read_history(run, last_step, "watch")
            self.read_history(run, last_step, "export")
            self.await_copies(run, lost, "after every copy was lost")

    def lose_a_kept_step(self):
        """Of a run that has ended. The episode's end then waits until `halo verify` passes again."""
        self.insist(lambda: len(self.submitted_runs()) > 1, "a run to end")
        run = self.submitted_runs()[-2]
        kept = run.options["--keep"], run.workload.steps
        steps = self.draw(kept[:1], kept[1:], kept)
        copies = defaultdict(list)
        for machine in self.machines:
            for path in machine.disk.files(f"vault/{run.number:016x}"):
                if path.suffix == ".piece" and int(path.name.split("-")[0]) in steps:
                    copies[path.name].append(path)
        names = [
            name for index, name in enumerate(sorted(copies)) if index == 0 or self.random.random() < 0.5
        ]
        self.destroy("lost_kept_step", [path for name in names for path in copies[name]])
        run.ask("driver", "verify", "--json")
        self.disturb_the_recomputing()

    def runs_with_log_segments(self):
        return [run for run in self.submitted_runs()[-2:] if self.log_segments(run)]

    def log_segments(self, run):
        """For the hash in each log segment's name, its files on each machine. Epoch 0 holds the model."""
        found = defaultdict(lambda: defaultdict(list))
        for machine in self.machines:
            for path in machine.disk.files(f"vault/{run.number:016x}"):
                if path.suffix == ".blob" and path.stem.split("-")[1] != "0":
                    found[path.stem.split("-")[2]][machine].append(path)
        return found

    def choose_log_segments(self, run):
        """Among those of announced steps: a later one may belong to a save that never counts."""
        announced = self.lookout.latest(run.name)
        names = [
            name
            for name, replicas in sorted(self.log_segments(run).items())
            if all(int(path.stem.split("-")[0]) <= announced for paths in replicas.values() for path in paths)
        ]
        return self.random.sample(names, min(len(names), self.draw(1, 2, len(names))))

    def await_copies(self, run, names, when):
        self.insist(
            lambda: all(len(self.log_segments(run)[name]) >= COPIES_OF_A_LOG_SEGMENT for name in names),
            f"three copies of the log segments {names} of {run.name}, {when}",
        )

    def destroy(self, fault, paths):
        self.note(fault, "any time", self.machines, 1)
        harm = self.draw("delete", "delete", "damage", "either")
        for path in paths:
            if harm == "delete" or (harm == "either" and self.random.random() < 0.5):
                path.unlink(missing_ok=True)
            else:
                flip_a_bit(path, self.random)

    def disturb_the_recomputing(self):
        """A coordinator that is replaced also forgets the log segments that it had in memory."""
        disturbance = self.draw("none", "the coordinator", "any machine", "a power cut")
        if disturbance == "the coordinator":
            self.hit(faults.kill, "the same moment", 1, self.coordinator())
            return
        self.lookout.wait_for("recovery", self.random.uniform(0, LOSS_IS_NOTICED_S))
        if disturbance == "any machine":
            self.hit(self.draw(faults.kill, faults.pause, faults.cut_off), "the same moment", 1)
        elif disturbance == "a power cut":
            self.cut_power_everywhere("any time")
            self.mend()

    def read_history(self, run, last_step, how):
        self.insist(lambda: READERS[how](run, last_step), f"the history of {run.name}, by `halo {how}`")


def watch_up_to(run, last_step):
    call = run.ask("archivist", "watch", "--json", enough=lambda event: has_reached(event, last_step))
    return any(has_reached(event, last_step) for _, event in call.lines)


def has_reached(event, step):
    return event.get("event") == "saved" and event["step"] >= step


def export_observables(run, _):
    path = run.folder / "observables.csv"
    call = run.ask("archivist", "export", "--format", "observables", "--out", path)
    if call.code == 0:
        rows = [zlib.crc32(row) for row in path.read_bytes().splitlines()]
        run.caller.writer.add("observables", run=run.name, rows=rows)
    path.unlink(missing_ok=True)
    return call.code == 0


def archive(run, _):
    with tempfile.TemporaryDirectory(dir=run.folder) as folder:
        return run.ask("archivist", "archive", "--out", f"{folder}/archive").code == 0


READERS = {"watch": watch_up_to, "export": export_observables, "archive": archive}
