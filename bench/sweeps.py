#!/usr/bin/env python3
"""Times a sweep of many small runs against the time that their steps take. It needs idle cores."""

import argparse
import json
import os
import resource
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import halosim
from halosim.installation import find_halo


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

    def seconds_in_steps(seed: int) -> float:
        """As a run that saves reports them. It must also observe the same."""
        words = f"run epidemic --seed={seed} --steps={options.steps} --set=scale={options.scale} --threads=1"
        with tempfile.TemporaryDirectory() as folder:
            command = [find_halo(), *words.split(), "--save-every=0", "--json", "--dir", folder]
            saved, done = (
                event
                for event in map(json.loads, subprocess.run(command, capture_output=True).stdout.splitlines())
                if event["event"] in ("saved", "done")
            )
        if saved["observables"]["infected"] != runs.infected.sel(seed=seed).values.ravel().tolist():
            raise SystemExit(f"seed {seed} differs from the run that saves")
        return float(done["mean_step_s"]["compute"] * options.steps)

    with ThreadPoolExecutor(options.at_once) as pool:
        in_steps = options.runs * statistics.mean(
            pool.map(seconds_in_steps, range(min(options.at_once, options.runs)))
        )
    print(f"{wall:.2f} s; {used:.1f} core-seconds, {in_steps:.1f} in steps: {used / in_steps:.2f} times")
    print(f"{wall * options.at_once / in_steps:.2f} times the time in steps, on {options.at_once} cores")


if __name__ == "__main__":
    main()
