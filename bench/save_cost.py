"""What saves cost, from one run: the stretch of each save against the stretches just before and after it.

A shared machine's speed drifts by more than a save costs. So besides steps by the clock, this compares the
share of the time in which the compute threads had their cores, which does not depend on that speed. What a
save takes from the compute threads themselves is its copy of the state, which the run reports.
"""

import json
import os
import subprocess
import time
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean

from benchmark import HALO, halo, require

NODES = 2
STEPS_BEFORE_A_SAVE = 10  # in which the memory for its copy is got


@dataclass
class Sample:
    step: int
    seconds: float
    compute_seconds: float  # of processor time, on the mean node
    other_seconds: float  # likewise, of all its other threads


@dataclass
class Record:
    samples: list[Sample] = field(default_factory=list)
    saves: list[range] = field(default_factory=list)  # the steps that were made beside each
    done: dict = field(default_factory=dict)


def threads_of(process: int) -> list[Path]:
    return list(Path(f"/proc/{process}/task").iterdir())


def pin(nodes: list[int]) -> None:
    for node, core in zip(nodes, sorted(os.sched_getaffinity(0))[-NODES:], strict=True):
        for thread in threads_of(node):
            os.sched_setaffinity(int(thread.name), {core})


def sample(step: int, nodes: list[int]) -> Sample:
    used = {True: 0.0, False: 0.0}
    for thread in (thread for node in nodes for thread in threads_of(node)):
        computes = (thread / "comm").read_text().strip() == "halo-compute"
        used[computes] += int((thread / "schedstat").read_text().split()[0]) / 1e9 / NODES
    return Sample(step, time.monotonic(), used[True], used[False])


def record(seed: int, steps: int, folder: str, *arguments: str) -> Record:
    command = f"run spheres --set=side=150 --seed={seed} --steps={steps} --nodes={NODES} --threads=1 --json"
    made, nodes = Record(), []
    with subprocess.Popen(
        [HALO, *command.split(), f"--dir={folder}/run", *arguments], stdout=subprocess.PIPE
    ) as run:
        for event in map(json.loads, run.stdout):
            if event["event"] == "node":
                nodes.append(event["pid"])
            elif event["event"] == "progress" and 0 < event["step"] < steps - STEPS_BEFORE_A_SAVE:
                if not made.samples:
                    pin(nodes)
                made.samples.append(sample(event["step"], nodes))
            elif event["event"] == "saved" and event["step"] < steps:
                made.saves.append(range(event["step"] - STEPS_BEFORE_A_SAVE, made.samples[-1].step + 3))
    require(run.returncode == 0 and not event["recovery_s"], "the run finished undisturbed")
    halo("verify", f"{folder}/run")
    made.done = event
    return made


def stretch(samples: list[Sample], start: int, stop: int) -> Sample:
    """What was used from one step to another."""
    first, *_, last = (each for each in samples if start <= each.step <= stop)
    return Sample(
        *(after - before for before, after in zip(vars(first).values(), vars(last).values(), strict=True))
    )


def losses(made: Record, save: range) -> tuple[float, float, float]:
    """The seconds that one save cost: by the clock, by the compute threads' share, and in processor time."""
    during = stretch(made.samples, save.start, save.stop)
    half = len(save) // 2
    around = [stretch(made.samples, start, start + half) for start in (save.start - half, save.stop)]
    copying = made.done["mean_step_s"]["capture"] * made.done["step"] / made.done["saves"]
    return (
        during.seconds - during.step * mean(each.seconds / each.step for each in around),
        during.seconds
        - (during.compute_seconds - copying) * mean(each.seconds / each.compute_seconds for each in around),
        during.other_seconds
        + copying
        - during.step * mean(each.other_seconds / each.step for each in around),
    )


def slowest_steps(done: dict) -> str:
    steps = done["step_ms"]
    return "p50 {p50:.0f}, p99 {p99:.0f}, max {max:.0f} ms".format(**steps) + (
        f": {steps['p99'] / steps['p50']:.2f} times"
    )


def summary(made: Record) -> str:
    saves = [save for save in made.saves if save.stop + len(save) // 4 < made.samples[-1].step][:5]
    require(len(saves) == 5, "five saves were made on the way")
    interval = stretch(made.samples, saves[0].start, saves[-1].start).seconds / 4
    ways = zip(
        ("by the clock", "by the share spent stepping", "in processor time"),
        zip(*(losses(made, save) for save in saves), strict=True),
        strict=True,
    )
    costs = (
        f"{way} {mean(each) / interval:.1%} ({' '.join(f'{s:.1f}' for s in each)} s)" for way, each in ways
    )
    return f"one every {interval:.0f} s costs {', '.join(costs)}; {slowest_steps(made.done)}"
