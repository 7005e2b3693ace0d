#!/usr/bin/env python3
"""Times a sweep of many small runs against the time that their steps take. It needs halosim."""

import argparse
import json
import os
import resource
import subprocess
import tempfile
import time

import halosim
from halosim.command import find_halo


def processor_seconds() -> float:
    usages = map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN))
    return sum(usage.ru_utime + usage.ru_stime for usage in usages)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--runs", type=int, default=200)
    parser.add_argument("--steps", type=int, default=1000)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--at-once", type=int, default=len(os.sched_getaffinity(0)))
    options = parser.parse_args()

    began, used = time.monotonic(), processor_seconds()
    runs = halosim.sweep(
        "epidemic",
        seeds=range(options.runs),
        steps=options.steps,
        parameters={"scale": options.scale},
        at_once=options.at_once,
    )
    wall, used = time.monotonic() - began, processor_seconds() - used

    in_steps = 0.0
    for seed in (sample := range(min(5, options.runs))):
        with tempfile.TemporaryDirectory() as folder:
            words = (
                f"run epidemic --seed={seed} --steps={options.steps} --set=scale={options.scale} --threads=1"
            )
            told = subprocess.run(
                [find_halo(), *words.split(), "--json", "--dir", folder], capture_output=True
            )
            step = json.loads(told.stdout.splitlines()[-1])["mean_step_s"]
            in_steps += (step["compute"] - step["interrupted"]) * options.steps * options.runs / len(sample)
            saved = halosim.open_run(folder).observables().infected.to_numpy()
            if (saved != runs.infected.sel(seed=seed).values).any():
                raise SystemExit(f"seed {seed} differs from the run that saves")
    print(f"{wall:.2f} s; {used:.1f} core-seconds, {in_steps:.1f} in steps: {used / in_steps:.2f} times")
    print(f"{wall * options.at_once / in_steps:.2f} times the time in steps, on {options.at_once} cores")


if __name__ == "__main__":
    main()
