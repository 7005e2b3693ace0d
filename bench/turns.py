#!/usr/bin/env python3
"""Compares runs of halo on a machine whose speed drifts. They take turns of 50 ms, one at a time.

    bench/turns.py --each 'spheres --seed 7 --steps 300 --save-every 0' old/bin/halo build/bin/halo

For each it prints its own seconds, its speed over the first one's, its processor time for an update, and
its digest. Give --save-every, since halo would choose its saves by the clock.
"""

import argparse
import contextlib
import json
import os
import shlex
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TURN_S = 0.05


def family(pid: int) -> list[int]:
    """A process and all that descend from it."""
    found = [pid]
    with contextlib.suppress(OSError):  # it may have ended
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            found += [one for child in children.read_text().split() for one in family(int(child))]
    return found


class Run:
    def __init__(self, name: str, shared_arguments: str, folder: Path) -> None:
        halo, *arguments = shlex.split(name)
        self.name = name
        self.command = [
            halo,
            "run",
            *shlex.split(shared_arguments),
            *arguments,
            "--json",
            "--dir",
            str(folder),
        ]
        self.log = folder.with_suffix(".log")
        self.process: subprocess.Popen[bytes] | None = None
        self.stopped: list[int] = []
        self.seconds = self.processor_seconds = 0.0

    def send(self, number: signal.Signals) -> None:
        for pid in self.stopped:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)

    def take_turn(self) -> bool:
        """False once it has ended."""
        began = time.monotonic()
        if self.process is None:
            with self.log.open("w") as log:
                self.process = subprocess.Popen(self.command, stdout=log, stderr=log)
        self.send(signal.SIGCONT)
        time.sleep(TURN_S)
        ended, _, usage = os.wait4(self.process.pid, os.WNOHANG)
        self.stopped = [] if ended else family(self.process.pid)
        self.send(signal.SIGSTOP)
        self.seconds += time.monotonic() - began
        self.processor_seconds = usage.ru_utime + usage.ru_stime
        return not ended

    def summary(self, first_seconds: float) -> str:
        output = self.log.read_text()
        ends = [json.loads(line) for line in output.splitlines() if line.startswith('{"event":"done"')]
        if not ends:
            sys.exit(f"{self.name} failed:\n{output[-1000:]}")
        end = ends[0]
        ns = 1e9 * self.processor_seconds / max(end["updates"], 1)
        speed = first_seconds / self.seconds
        line = f"{self.name} {self.seconds:.2f}s x{speed:.3f} {ns:.1f}ns {end['digest'][:8]}"
        return line + (" (it recovered from a fault, so its time is too long)" if end["recovery_s"] else "")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--each", default="", help="arguments of `halo run` that all share")
    parser.add_argument("runs", nargs="+", metavar="'HALO [ARGUMENT ...]'")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        runs = [
            Run(name, options.each, Path(scratch, str(number))) for number, name in enumerate(options.runs)
        ]
        left = runs
        try:
            while left:
                left = [run for run in left if run.take_turn()]
        finally:
            for run in left:
                run.send(signal.SIGTERM)
                run.send(signal.SIGCONT)
        for run in runs:
            print(run.summary(runs[0].seconds))


if __name__ == "__main__":
    main()
