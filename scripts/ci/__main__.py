"""Runs the stages that scripts/test names, once that has installed their tools."""

import argparse
import os
import sys
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from scheduler import Result, Scheduler
from stages import ALL, QUICK, Stages

TIMES = Path("build/test-times.txt")
LEFT_OUT_OF_QUICK = (
    "Left out: most tests of real processes, clang-tidy, the sanitizers and the fuzzers. "
    "scripts/test runs those too."
)


def tell_of(result: Result) -> None:
    job = result.job
    if result.code != 0:
        print(f"{result.output}\nFAILED {job.stage}: {job.name}, with exit code {result.code}", flush=True)
    elif job.cores > 1 or job.takes_free_cores:
        last_line = result.output.strip().rpartition("\n")[2]
        print(f"{result.ended_s:4.0f} s  {job.stage}: {job.name} passed. {last_line}", flush=True)


def summarise(results: Sequence[Result]) -> bool:
    """Prints each stage's time, and returns whether all have passed."""
    stages = defaultdict(list)
    for result in results:
        stages[result.job.stage].append(result)
    failed = []
    for stage, own in stages.items():
        code = int(any(result.code for result in own))
        failed += [stage] * code
        began, ended = min(result.began_s for result in own), max(result.ended_s for result in own)
        print(
            f"== {stage}: exit code {code}; {len(own)} jobs from {began:.0f} to {ended:.0f} s, "
            f"{sum(result.core_seconds for result in own):.0f} core-seconds"
        )
    if failed:
        print("Failed:", *failed)
    print(f"stages: {len(stages) - len(failed)} passed, {len(failed)} failed. Each job's time is in {TIMES}")
    return not failed


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test")
    parser.add_argument("stages", nargs="+", choices=[*ALL, "sample", "all", "quick"])
    asked = parser.parse_args().stages
    groups = {"all": ALL, "quick": QUICK}
    stages = list(dict.fromkeys(stage for word in asked for stage in groups.get(word, [word])))
    cores = len(os.sched_getaffinity(0))

    results = []
    with TIMES.open("w", buffering=1) as times:
        print("began_s ended_s core_seconds stage job", file=times)
        for result in Scheduler(cores).run(Stages(cores, "HALO_LONG" in os.environ).jobs(stages)):
            results.append(result)
            tell_of(result)
            figures = f"{result.began_s:.1f} {result.ended_s:.1f} {result.core_seconds:.1f}"
            print(figures, result.job.stage, result.job.name, file=times)
    has_passed = summarise(results)
    if asked == ["quick"]:
        print(LEFT_OUT_OF_QUICK)
    return int(not has_passed)


sys.exit(main())
