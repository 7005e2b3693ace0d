"""Runs the stages that scripts/test names, once that has installed their tools."""

import argparse
import json
import os
import shutil
import sys
import tempfile
from collections import Counter, defaultdict
from collections.abc import Sequence
from pathlib import Path

from batches import Suites
from durations import LATEST, USUAL, Cost, History
from scheduler import Result, Scheduler
from stages import ALL, QUICK, Stages

TIMES = Path("build/test-times.txt")
PROGRESS_S = 60
LEFT_OUT_OF_QUICK = (
    "Left out: most tests of real processes, clang-tidy, the sanitizers and the fuzzers. "
    "scripts/test runs those too."
)


def tell_of(result: Result) -> None:
    job = result.job
    if result.code != 0:
        print(f"{result.output}\nFAILED {job.stage}: {job.name}, with exit code {result.code}", flush=True)
    elif job.name.endswith(" build"):
        print(f"{result.ended_s:4.0f} s  {job.name} is done", flush=True)


def note_tests_of(result: Result, history: History) -> list[str]:
    """Notes what each test of a job cost, and returns their outcomes."""
    job = result.job
    if job.report is None:
        history.note(job.stage, job.name, Cost(result.ended_s - result.began_s, result.core_seconds))
        return ["failed" if result.code else "passed"]
    report = Path(job.report)
    tests = [json.loads(line) for line in report.read_text().splitlines()] if report.exists() else []
    for name, _, seconds, core_seconds in tests:
        history.note(job.stage, name, Cost(seconds, core_seconds))
    outcomes = [outcome for _, outcome, _, _ in tests]
    return outcomes + ["failed"] * (result.code != 0 and "failed" not in outcomes)


def listed(outcomes: Counter[str]) -> str:
    return ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())


def summary_of(results: Sequence[Result], outcomes: dict[str, Counter[str]]) -> list[str]:
    stages = defaultdict(list)
    for result in results:
        stages[result.job.stage].append(result)
    lines, failed = [], []
    for stage, own in stages.items():
        code = int(any(result.code for result in own))
        failed += [stage] * code
        began, ended = min(result.began_s for result in own), max(result.ended_s for result in own)
        building = sum(result.core_seconds for result in own if result.job.name.endswith(" build"))
        lines.append(
            f"== {stage}: exit code {code}; {listed(outcomes[stage])} from {began:.0f} to {ended:.0f} s, "
            f"{sum(result.core_seconds for result in own):.0f} core-seconds"
            + (f", {building:.0f} of them to build" if building else "")
        )
    if failed:
        lines.append(" ".join(["Failed:", *failed]))
    return [
        *lines,
        f"stages: {len(stages) - len(failed)} passed, {len(failed)} failed. Each job's time is in {TIMES}",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test")
    parser.add_argument("stages", nargs="+", choices=[*ALL, "sample", "all", "quick"])
    asked = parser.parse_args().stages
    groups = {"all": ALL, "quick": QUICK}
    stages = list(dict.fromkeys(stage for word in asked for stage in groups.get(word, [word])))
    cores = len(os.sched_getaffinity(0))
    history = History(USUAL, LATEST)
    scratch = Path(tempfile.mkdtemp(prefix="halo-tests-"))
    suites = Suites(history, scratch)
    scheduler = Scheduler(cores)

    results: list[Result] = []
    outcomes: dict[str, Counter[str]] = defaultdict(Counter)
    with TIMES.open("w", buffering=1) as times:
        print("began_s ended_s core_seconds stage job", file=times)
        for result in scheduler.run(Stages(cores, "HALO_LONG" in os.environ, history, suites).jobs(stages)):
            tell_of(result)
            outcomes[result.job.stage].update(note_tests_of(result, history))
            figures = f"{result.began_s:.1f} {result.ended_s:.1f} {result.core_seconds:.1f}"
            print(figures, result.job.stage, result.job.name, file=times)
            if results and result.ended_s // PROGRESS_S > results[-1].ended_s // PROGRESS_S:
                so_far = listed(sum(outcomes.values(), Counter()))
                print(f"{result.ended_s:4.0f} s  {so_far}; {scheduler.waiting()} jobs wait", flush=True)
                history.save(LATEST)
            results.append(result)
        history.save(LATEST)
        summary = summary_of(results, outcomes)
        print(*summary, sep="\n", file=times)
    print(*summary, sep="\n")
    if asked == ["quick"]:
        print(LEFT_OUT_OF_QUICK)
    if any(result.code for result in results):
        return 1  # the folders of the tests that failed stay
    shutil.rmtree(scratch, ignore_errors=True)
    return 0


sys.exit(main())
