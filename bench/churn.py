#!/usr/bin/env python3
"""The useful share of a run's time while its machines go and are replaced: `cortex` on local nodes.

Every run goes from one archived state to one last step, and must end with the digest of the calm run beside
it. For a while a random node goes every so often, with its disk, and a new one starts at that moment:

    notice   it is drained with a deadline, and killed when it is drained or the time is up
    kill     it is killed, so its peers see their connections close
    silence  it is frozen for good, with its etcd

That while ends when the run has passed the furthest step that it had reached, so every fault is paid in full.
The useful share is the time in which the calm run made the same steps, over the time that they took.
"""

import argparse
import contextlib
import json
import os
import random
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmark import HALO, ROOT, halo, require
from local_cluster import LocalCluster

WARM_STEPS = 20  # before the first fault
PATIENCE_S = 600  # with no further step


@dataclass(frozen=True)
class Faults:
    kind: str
    period_s: float

    @staticmethod
    def parse(text: str) -> "Faults":
        kind, period = text.split(":")
        if kind not in ("notice", "kill", "silence") or not float(period) > 0:
            raise ValueError(text)
        return Faults(kind, float(period))

    def __str__(self) -> str:
        return f"{self.kind} every {self.period_s:g} s"


class Run(LocalCluster):
    """A fresh cluster that steps on from the archive, and all that a watch is told of it."""

    def __init__(self, folder: Path, options: argparse.Namespace):
        super().__init__(folder, options.nodes)
        self.options = options
        self.staying: list[str] = []
        self.furthest: list[tuple[int, float]] = []  # when each step was passed for the first time
        self.events: list[dict[str, Any]] = []
        self.reader = threading.Thread(target=self.read)

    def begin(self, archive: Path, passed_on: list[str]) -> None:
        for node in range(self.options.nodes):
            self.enlist(node)
        size = [f"--steps={self.options.steps}", f"--nodes={self.options.nodes}"]
        halo("submit", self.file, "--from", archive, *size, *passed_on)
        command = [str(HALO), "watch", self.file, "--json"]
        self.watch = self.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.callback(self.watch.kill)
        self.reader.start()
        self.wait(lambda: self.step() >= self.options.from_step + WARM_STEPS)

    def enlist(self, node: int) -> None:
        self.start(node)
        self.staying.append(f"n{node}")

    def read(self) -> None:
        for line in self.watch.stdout or []:
            self.events.append(event := json.loads(line))
            if event["event"] == "progress" and event["step"] > self.step():
                self.furthest.append((event["step"], time.monotonic()))

    def step(self) -> int:
        return self.furthest[-1][0] if self.furthest else 0

    def time_of(self, step: int) -> float:
        """Between those of the steps that the watch was told."""
        later = next((i for i, mark in enumerate(self.furthest) if mark[0] >= step), len(self.furthest) - 1)
        later = max(later, 1)
        (step_0, time_0), (step_1, time_1) = self.furthest[later - 1 : later + 1]
        return time_0 + (time_1 - time_0) * (step - step_0) / (step_1 - step_0)

    def wait(self, goal: Callable[[], bool]) -> None:
        """Or until the run has ended."""
        began = time.monotonic()
        while self.reader.is_alive() and not goal():
            if time.monotonic() > max([began] + [at for _, at in self.furthest[-1:]]) + PATIENCE_S:
                sys.exit(f"the run has made no further step after {self.step()} in {PATIENCE_S} s")
            time.sleep(0.02)

    def sleep(self, seconds: float) -> None:
        self.reader.join(seconds)

    def destroy(self, name: str) -> None:
        self.processes[name].kill()
        self.processes[name].wait()
        shutil.rmtree(self.folder / name, ignore_errors=True)

    def reclaim(self, name: str) -> None:
        command = [str(HALO), "drain", name, self.file, f"--within={self.options.notice}"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, capture_output=True, timeout=self.options.notice)
        self.destroy(name)

    def freeze(self, name: str) -> None:
        pid = self.processes[name].pid
        os.kill(pid, signal.SIGSTOP)
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            for child in children.read_text().split():
                os.kill(int(child), signal.SIGSTOP)

    def suffer(self, faults: Faults, draw: random.Random) -> tuple[int, int, int]:
        """Returns the first and the last step of that while, and how many nodes went."""
        first, end, notices = self.step(), time.monotonic() + self.options.seconds, []
        while self.reader.is_alive() and time.monotonic() < end:
            name = self.staying.pop(draw.randrange(len(self.staying)))
            if faults.kind == "notice":
                notices.append(threading.Thread(target=self.reclaim, args=[name]))
                notices[-1].start()
            else:
                (self.destroy if faults.kind == "kill" else self.freeze)(name)
            self.enlist(self.add_address())
            self.sleep(faults.period_s * draw.uniform(0.7, 1.3))
        for notice in notices:
            notice.join()
        furthest = self.step()
        self.wait(lambda: self.step() > furthest)
        if not self.reader.is_alive():
            sys.exit("the run ended among the faults: give more --steps, or fewer --seconds")
        return first, self.step(), len(self.addresses) - self.options.nodes

    def finish(self) -> str:
        """Returns the last step's digest."""
        self.wait(lambda: False)
        require(self.events[-1]["event"] == "done", "the run came to its last step")
        halo("verify", self.folder / "cluster.toml")
        return str(self.events[-1]["digest"])


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        epilog="Other options are passed to `halo submit`.",
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    usual = [Faults.parse(text) for text in ("notice:22", "kill:30", "silence:20", "kill:10")]
    parser.add_argument("--faults", nargs="+", type=Faults.parse, default=usual, metavar="KIND:SECONDS")
    parser.add_argument("--seed", type=int, default=1, help="of the run and of the faults")
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--model", default="cortex")
    parser.add_argument("--set", action="append", metavar="KEY=VALUE", help="default for cortex: scale=8")
    parser.add_argument("--from-step", type=int, default=1000, help="of the archived state")
    parser.add_argument("--steps", type=int, default=4000, help="the last step")
    parser.add_argument("--seconds", type=float, default=120, help="for which nodes go")
    parser.add_argument("--notice", type=int, default=30, help="its length in seconds")
    parser.add_argument("--repeats", type=int, default=3, help="each has a calm run of its own")
    parser.add_argument("--scratch", default=ROOT / "runs", help="where the saves go; not a RAM disk")
    return parser.parse_known_args()


def make_archive(scratch: Path, options: argparse.Namespace) -> Path:
    settings = [f"--set={setting}" for setting in options.set or ["scale=8"] * (options.model == "cortex")]
    run = [options.model, *settings, f"--seed={options.seed}", f"--steps={options.from_step}"]
    halo("run", *run, "--dir", scratch / "first")
    halo("archive", scratch / "first", "--out", scratch / "archive")
    shutil.rmtree(scratch / "first")
    return scratch / "archive"


def main() -> None:
    options, passed_on = parse_arguments()
    os.makedirs(options.scratch, exist_ok=True)
    shares: dict[Faults, list[float]] = {faults: [] for faults in options.faults}
    with tempfile.TemporaryDirectory(prefix="bench-churn-", dir=options.scratch) as scratch:
        archive = make_archive(Path(scratch), options)
        for repeat in range(options.repeats):
            with tempfile.TemporaryDirectory(dir=scratch) as folder, Run(Path(folder), options) as calm:
                calm.begin(archive, passed_on)
                digest = calm.finish()
            for faults, found in shares.items():
                with tempfile.TemporaryDirectory(dir=scratch) as folder, Run(Path(folder), options) as run:
                    run.begin(archive, passed_on)
                    first, last, lost = run.suffer(faults, random.Random(f"{options.seed} {repeat} {faults}"))
                    require(run.finish() == digest, "it has the calm run's digest")
                calm_s, took_s = (one.time_of(last) - one.time_of(first) for one in (calm, run))
                found.append(100 * calm_s / took_s)
                recoveries = sum(event["event"] == "recovery" for event in run.events)
                print(f"{faults}: {lost} nodes went, with {recoveries} recoveries", end="; ")
                print(
                    f"steps {first} to {last} took {took_s:.1f} s, and {calm_s:.1f} s when calm", flush=True
                )
    for faults, found in shares.items():
        each = ", ".join(f"{share:.0f}" for share in found)
        print(f"{faults}: {statistics.median(found):.0f}% of the time is useful (runs: {each})")


if __name__ == "__main__":
    main()
