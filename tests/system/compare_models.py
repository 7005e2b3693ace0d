#!/usr/bin/env python3
"""Writes random models, and compares `halo reference` with runs on random layouts, with both compilers.

    tests/system/compare_models.py 1..500 1000001..1000200

Seeds from a million on are tissues, whose agents mostly rest. Runs sort at random, with audits on.
Seeds from two million on also vary the C++.

Exits with 1 if any differ. The source of such a model is kept, and the commands that show it are printed.
"""

import argparse
import dataclasses
import json
import os
import shutil
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks import joined
from harness import Scenario, halo, run
from random_models import random_model
from random_models.dice import Dice

COMPILERS = ("g++", "clang++")
RECORD = ["--lineage", "--frames=every=2,sample=0.5"]


def random_nodes(dice):
    return ["--nodes", dice.one_of(1, 2, 2, 3, 4, 5, 8), "--threads", dice.one_of(1, 1, 2, 3)]


def random_options(dice, simd):
    return [
        *("--simd", simd, "--halo-codec", dice.one_of("auto", "raw", "delta")),
        *("--block-agents", dice.one_of(4, 30, 200, 5000), "--balance", dice.one_of("on", "on", "off")),
        *("--random-layout-every", dice.one_of(0, 0, 1, 2, 5), "--save-every", dice.one_of(0, 1, 3, 7)),
    ]


def first_difference(states, events):
    """`states` are the reference's events for every step. `events` are for some steps, and the last."""
    digests = {state["step"]: state["digest"] for state in states}
    for event in events:
        if digests.get(event["step"]) != event["digest"]:
            return f"the digest of step {event['step']} differs"
    for key in ("ledger", "observables"):
        # As text, which tells -0 from 0.
        if json.dumps(joined(states, key)) != json.dumps(joined(events, key)):
            return f"the {key} differ"
    return None


class Comparison:
    """Does everything for one seed, in a folder of its own. `problems` is then empty if all agreed."""

    def __init__(self, seed, folder):
        self.folder, self.dice, self.problems, self.runs = folder, Dice(f"layouts {seed}"), [], 0
        self.sort_dice, self.testing = Dice(f"sorts {seed}"), {}
        self.record_dice = Dice(f"recording {seed}")
        folder.mkdir(parents=True, exist_ok=True)
        self.write_model(seed, wraps_operands=False)
        first = self.reference(COMPILERS[0])
        if first.code == 2 and "from a constant zero" in first.errors:
            self.write_model(seed, wraps_operands=True)
            first = self.reference(COMPILERS[0])
        self.states = first.events("state")
        if not self.check(COMPILERS[0], [first], "state"):
            return
        self.check(COMPILERS[1], [self.reference(COMPILERS[1])], "state")
        for compiler, narrower in zip(COMPILERS, self.dice.sample(["scalar", "avx2"], 2), strict=True):
            for simd in ("avx512", narrower):
                self.check(compiler, self.run(compiler, simd), "saved")

    def write_model(self, seed, wraps_operands):
        model = random_model(seed, wraps_operands)
        source = self.folder / f"model{seed}.cpp"
        source.write_text(model.source)
        self.scenario = Scenario(source, model.steps, model.settings, seed)
        self.tables = model.tables

    def options(self, compiler):
        cache = os.environ.get(
            "HALO_CACHE", str(self.folder / "cache")
        )  # a campaign must not fill the user's
        return {"code": None, "env": {"HALO_CXX": compiler, "HALO_CACHE": cache}}

    def reference(self, compiler):
        recording = [*RECORD, "--record-to", self.folder / compiler]
        arguments = [*self.scenario.arguments(), "--save-every", 1, "--json", *recording]
        return halo("reference", *arguments, **self.options(compiler))

    def run(self, compiler, simd):
        """Some runs stop on the way, and are resumed on other nodes."""
        self.runs += 1
        dice, folder, last_step = self.dice, self.folder / f"run{self.runs}", self.states[-1]["step"]
        arguments = random_nodes(dice) + random_options(dice, simd)
        self.table = self.record_dice.one_of(None, "frames", "births", "deaths", *self.tables)
        arguments += RECORD if self.table else []
        self.testing = {
            "HALO_AUDIT": "1",
            "HALO_SORT_SEED": str(self.sort_dice.one_of(0, self.sort_dice.randrange(1, 1000))),
        }
        options = self.options(compiler)
        options["env"] |= self.testing
        if last_step < 2 or dice.chance(0.75):
            return [run(self.scenario, folder, *arguments, **options)]
        part = dataclasses.replace(self.scenario, steps=dice.randrange(1, last_step))
        resume = ["resume", folder, "--steps", self.scenario.steps, "--json", *random_nodes(dice)]
        return [run(part, folder, *arguments, **options), halo(*resume, code=None, env=self.testing)]

    def difference_in_rows(self):
        """Of one table of the last run."""
        export = ["--table", self.table, "--format=csv", "--out=/dev/stdout"]
        wanted, rows = (
            halo("export", self.folder / name, *export).lines for name in (COMPILERS[0], f"run{self.runs}")
        )
        return None if rows == wanted else f"the recorded {self.table} differ"

    def check(self, compiler, outcomes, kind):
        if failed := [outcome for outcome in outcomes if outcome.code != 0]:
            problem = f"exit code {failed[0].code}: {failed[0].errors[-3000:]}"
        elif any(outcome.events("recovery") for outcome in outcomes):
            problem = "there was a recovery, which would hide a node that crashed"
        else:
            problem = first_difference(self.states, [event for one in outcomes for event in one.events(kind)])
        if not problem and kind == "saved" and self.table:
            problem = self.difference_in_rows()
        if problem:
            names = " ".join(
                f"{name}={value}" for name, value in {"HALO_CXX": compiler, **self.testing}.items()
            )
            commands = (f"\n  {names} {' '.join(outcome.command)}" for outcome in outcomes)
            self.problems.append(problem + "".join(commands))
        return not problem


def seeds_in(text):
    first, _, last = text.partition("..")
    return range(int(first), int(last or first) + 1)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("seeds", type=seeds_in, nargs="+", help="N or FIRST..LAST")
    parser.add_argument("--jobs", type=int, default=max(1, os.cpu_count() // 4), help="models at once")
    parser.add_argument("--out", type=Path, help="where failed models stay (default: a temporary folder)")
    options = parser.parse_args()
    out = options.out or Path(tempfile.mkdtemp(prefix="halo-models-"))

    def compare(seed):
        comparison = Comparison(seed, out / str(seed))
        for problem in comparison.problems:
            print(f"seed {seed}: {problem}", flush=True)
        if not comparison.problems:
            shutil.rmtree(comparison.folder)
        updates = sum(state["agents"] for state in comparison.states)
        return len(comparison.problems) != 0, comparison.runs, updates

    seeds = [seed for seeds in options.seeds for seed in seeds]
    with ThreadPoolExecutor(options.jobs) as pool:
        failed, runs, updates = map(sum, zip(*pool.map(compare, seeds), strict=True))
    print(f"{len(seeds)} models with {updates} agent-updates, {runs} runs, {failed} models failed")
    return 1 if failed else 0


if __name__ == "__main__":
    sys.exit(main())
