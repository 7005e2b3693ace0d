#!/usr/bin/env python3
"""Loads a running cluster with runs and clients, and records all that they send and get back.

Faults may be injected by any other means meanwhile. Then give the record to checker.py. Only Python's
standard library is needed, and the models of models/, built with `halo compile`.
"""

import argparse
import itertools
import sys
import threading
import time
from pathlib import Path
from random import Random

from caller import Caller
from clients import Run, Stalled
from record import Writer
from stranger import Stranger
from workloads import long_histories, workloads

RUNS_KEPT = 2  # an older one is read back once more, and forgotten


class Recorder:
    def __init__(self, caller, nodes, load, folder, patience_s):
        self.caller, self.nodes, self.load = caller, nodes, load
        self.folder, self.patience_s = folder, patience_s
        self.stranger = Stranger(caller, folder)
        self.runs = []  # those that are not forgotten, the current one last

    def record(self, label, enough):
        """Conducts one run after another, until the threading.Event `enough` is set or the cluster stalls."""
        references = threading.Thread(target=self.compute_references)
        references.start()
        try:
            for index, workload in enumerate(itertools.cycle(self.load)):
                self.conduct(
                    Run(self.caller, self.nodes, workload, f"{label}-{index}", self.folder, self.patience_s)
                )
                if enough.is_set():
                    break
            for run in self.runs[:-1]:
                run.read_back()
            self.stranger.knock_everywhere(self.nodes)
        except Stalled as stall:
            self.caller.writer.add("stall", waited_for=str(stall))
        finally:
            enough.set()
            references.join()
        self.caller.writer.add("end")

    def conduct(self, run):
        self.runs.append(run)
        intruder = threading.Timer(1, self.stranger.intrude, (run, run.random.choice(self.nodes)))
        intruder.start()
        run.conduct()
        intruder.join()
        if len(self.runs) > RUNS_KEPT:
            with self.runs[0].is_wanted:
                self.runs[0].read_back()
                self.runs.pop(0).forget()

    def compute_references(self):
        for workload in self.load:
            argv = ["reference", *workload.definition(workload.steps), "--save-every", 1]
            self.caller.call("reference", workload.model, argv, seconds=float("inf"))


def drain_some(caller, nodes, count, seconds, random):
    for node in random.sample(nodes, count):
        time.sleep(seconds / (count + 1))
        caller.ask("drainer", "", ["drain", node], random.choice(nodes))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("nodes", nargs="+", metavar="HOST:PORT", help="the nodes through which clients go")
    parser.add_argument("--halo", required=True, help="the program")
    parser.add_argument("--cluster", required=True, type=Path, help="the cluster file")
    parser.add_argument("--plugins", required=True, type=Path, help="holds a plug-in for each of models/")
    parser.add_argument("--out", required=True, type=Path, help="a new folder, for record.jsonl")
    parser.add_argument("--seconds", required=True, type=float, help="the run that is then going is the last")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--size", type=float, default=1, help="about this many ten thousand agents")
    parser.add_argument("--drains", type=int, default=0, help="how many nodes to drain, for good")
    parser.add_argument("--patience", type=float, default=180, help="seconds without a saved step: a stall")
    options = parser.parse_args()

    options.out.mkdir(parents=True)
    caller = Caller(options.halo, options.cluster, Writer(options.out / "record.jsonl"))
    load = workloads(options.seed, options.size, options.plugins)
    load += long_histories(options.seed, options.size, options.plugins)
    enough = threading.Event()
    drains = (caller, options.nodes, options.drains, options.seconds, Random(options.seed))
    for thread in (
        threading.Timer(options.seconds, enough.set),
        threading.Thread(target=drain_some, args=drains),
    ):
        thread.daemon = True
        thread.start()
    label = f"{options.seed}-{int(time.time())}"
    Recorder(caller, options.nodes, load, options.out, options.patience).record(label, enough)
    print(f"Wrote {options.out / 'record.jsonl'}", file=sys.stderr)


if __name__ == "__main__":
    main()
