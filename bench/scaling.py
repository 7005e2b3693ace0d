#!/usr/bin/python3
"""Prints the tables of journal/earlier-clusters.md, fits its cost model, and draws its plot."""

import csv
from dataclasses import dataclass
from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

BENCH = Path(__file__).resolve().parent
PICTURE = BENCH.parent / "docs/images/scaling.png"
WEAK = ["spheres-8", "spheres-27", "spheres-64", "spheres-216"]  # 2 million agents a machine
STRONG = ["spheres-8", "strong-64", "strong-215"]  # 16 million agents in all
LATER = "spheres-214"  # a faster step, on more unequal machines
FITTED = ["spheres-8-tls", *WEAK[:4], *STRONG[1:]]
AGENTS_PER_VOLUME = 2e6 / 120**3  # of spheres, whose radius is the unit of length
SETTLED_STEP = 100  # by which the first new layout was in place


def read(name: str) -> list[dict]:
    with open(BENCH / "results" / name) as file:
        return list(csv.DictReader(file))


class Run:
    """A row of runs.csv, whose numbers are read by column."""

    def __init__(self, row: dict):
        self.name, self.lone_set, self._row = row["run"], row["lone_set"], row

    def __getitem__(self, column: str) -> float:
        return float(self._row[column])


RUNS = {row["run"]: Run(row) for row in read("runs.csv")}
LONE = read("lone.csv")
PROGRESS = read("progress.csv")


def lone_rates(lone_set: str) -> np.ndarray:
    """Updates a second of each machine, when it steps one region alone."""
    rows = [row for row in LONE if row["lone_set"] == lone_set]
    return np.array([1e3 * float(row["agents"]) / float(row["step_ms"]) for row in rows])


def lone_rate(run: Run) -> float:
    """The sum over the run's machines. One whose lone rate is missing counts as their mean."""
    return lone_rates(run.lone_set).mean() * run["machines"]


def rates(run: Run) -> np.ndarray:
    """Updates a second: stepping only, from the first step to the last save, and with start-up too."""
    return run["updates"] / np.array([run["stepping_s"], run["wall_s"] - run["first_step_s"], run["wall_s"]])


def events(name: str, kind: str) -> tuple[np.ndarray, np.ndarray]:
    """The steps and the times of one kind of event."""
    rows = [row for row in PROGRESS if row["run"] == name and row["event"] == kind]
    return np.array([[float(row["step"]), float(row["seconds"])] for row in rows]).T


def step_ms(name: str, first: float) -> float:
    """The mean step by the client's clock, from step `first` to the end."""
    steps, seconds = events(name, "progress")
    return 1e3 * (seconds[-1] - np.interp(first, steps, seconds)) / (steps[-1] - first)


def cost_of_saves(name: str, first: int, last: int) -> str:
    """Compares all steps from `first` to `last` with those during which no save was in flight."""
    steps, seconds = events(name, "progress")
    begin_s, end_s = np.interp([first, last], steps, seconds)
    saves = [(step, at_s) for step, at_s in zip(*events(name, "saved"), strict=True) if first <= step < last]
    busy_s = sum(min(at_s, end_s) - np.interp(step, steps, seconds) for step, at_s in saves)
    busy_steps = sum(min(np.interp(at_s, seconds, steps), last) - step for step, at_s in saves)
    whole = (end_s - begin_s) / (last - first)
    quiet = (end_s - begin_s - busy_s) / (last - first - busy_steps)
    return (
        f"{name}, steps {first}-{last}: {len(saves)} saves of {busy_s / len(saves):.1f} s; a step takes "
        f"{1e3 * quiet:.0f} ms between saves, {1e3 * busy_s / busy_steps:.0f} during, {1e3 * whole:.0f} "
        f"in all; cost {1 - quiet / whole:.1%}"
    )


def ghosts(agents: float) -> float:
    """How many agents lie within a radius of a cube of `agents` spheres."""
    side = (agents / AGENTS_PER_VOLUME) ** (1 / 3)
    return AGENTS_PER_VOLUME * (side + 2) ** 3 - agents


def share(run: Run) -> tuple[float, float]:
    """A machine's agents, and the seconds in which it would step them alone."""
    return run["agents"] / run["machines"], run["agents"] / lone_rate(run)


@dataclass
class CostModel:
    """step = (lone time + ghost_s * ghosts) * (1 + spread * ln machines) + fixed_s"""

    ghost_s: float
    spread: float
    fixed_s: float

    def step_s(self, agents: float, lone_s: float, machines: float) -> float:
        busy_s = lone_s + self.ghost_s * ghosts(agents)
        return busy_s * (1 + self.spread * np.log(machines)) + self.fixed_s


def fit(runs: list[Run]) -> CostModel:
    """Fits the ghosts' cost to the busy times, then the rest to the steps, by least relative squares."""
    agents, lone_s = np.array([share(run) for run in runs]).T
    busy_s = np.array([run["compute_ms"] + run["codec_ms"] for run in runs]) / 1e3
    step_s = np.array([run["total_ms"] for run in runs]) / 1e3
    (ghost_s,), *_ = np.linalg.lstsq((ghosts(agents) / busy_s)[:, None], 1 - lone_s / busy_s, rcond=None)
    busy_s = lone_s + ghost_s * ghosts(agents)
    terms = np.stack([busy_s * np.log([run["machines"] for run in runs]), np.ones(len(runs))], axis=1)
    (spread, fixed_s), *_ = np.linalg.lstsq(terms / step_s[:, None], 1 - busy_s / step_s, rcond=None)
    return CostModel(ghost_s, spread, fixed_s)


def split_ms(run: Run) -> dict[str, float]:
    """The mean step in four parts. Interruptions are taken out of compute, where nearly all of them fall."""
    own = {
        "compute": run["compute_ms"] - run["interrupted_ms"],
        "codec": run["codec_ms"],
        "network": run["interrupted_ms"],
    }
    return own | {"waiting": run["total_ms"] - sum(own.values())}


def print_measurements() -> None:
    print("Lone steps, ms: least, 5%, median, 95%, most")
    for lone_set in dict.fromkeys(row["lone_set"] for row in LONE):
        times = [float(row["step_ms"]) for row in LONE if row["lone_set"] == lone_set]
        print(f"  {lone_set:6}", np.percentile(times, [0, 5, 50, 95, 100]).round())
    print("Million updates a core-second: alone | stepping | with saves | with start-up")
    for run in (run for run in RUNS.values() if run.lone_set):
        scale = 1e6 * run["machines"] * run["cores"]
        cells = [f"{rate / scale:.1f} ({rate / lone_rate(run):.0%})" for rate in rates(run)]
        print(f"  {run.name:24} {lone_rate(run) / scale:.1f} |", " | ".join(cells))
    print("A step, ms: compute | codec | network | waiting | all")
    for run in RUNS.values():
        cells = [f"{ms:.1f}" for ms in split_ms(run).values()]
        print(f"  {run.name:24}", " | ".join(cells), f"| {run['total_ms']:.1f}")
    print(f"By the client's clock: all steps, and those after step {SETTLED_STEP}")
    for name in dict.fromkeys(row["run"] for row in PROGRESS):
        print(f"  {name:24} {step_ms(name, 0):.0f} ms, {step_ms(name, SETTLED_STEP):.0f} ms")
    print(cost_of_saves("saves-unpaced", 0, 4600))
    for first, last in ((0, 4600), (0, 1000), (3000, 4600)):
        print(cost_of_saves("saves-paced", first, last))


def print_model(model: CostModel) -> None:
    print(f"{1e9 * model.ghost_s:.0f} ns a ghost, spread {model.spread:.3f}, {1e3 * model.fixed_s:.1f} ms")
    for name in dict.fromkeys([*FITTED, *WEAK, "spheres-8-small-packets", LATER]):
        run = RUNS[name]
        ms = 1e3 * model.step_s(*share(run), run["machines"])
        print(
            f"  {name:24} {'fitted' if name in FITTED else 'not fitted':10} "
            f"measured {run['total_ms']:.1f} ms, model {ms:.1f} ({ms / run['total_ms'] - 1:+.0%})"
        )
    lone_s = 20e6 / lone_rates("8x8").mean()
    threaded = CostModel(model.ghost_s / 8, model.spread, model.fixed_s)
    for machines in (8, 2000):
        ms = 1e3 * threaded.step_s(20e6, lone_s, machines)
        print(f"  {machines} servers of 8 cores, with {ghosts(20e6):.0f} ghosts each: {ms:.0f} ms")


def draw_weak(axes, runs: list[Run], later: Run) -> None:
    machines = [run["machines"] for run in runs]
    axes.loglog(
        machines, [lone_rate(run) / 1e9 for run in runs], "--", color="grey", label="sum of lone rates"
    )
    axes.loglog(machines, [rates(run)[0] / 1e9 for run in runs], "o-", label="measured, stepping only")
    axes.loglog(later["machines"], rates(later)[0] / 1e9, "x", color="C3", label="a later commit, on 214")
    for run, offset in [*((run, (7, -2)) for run in runs), (later, (2, -16))]:
        rate = rates(run)[0]
        label = f"{rate / lone_rate(run):.0%}"
        axes.annotate(label, (run["machines"], rate / 1e9), xytext=offset, textcoords="offset points")
    axes.set(title="2 million agents a machine", ylabel="billion agent-updates a second")


def draw_strong(axes, runs: list[Run]) -> None:
    machines = np.array([run["machines"] for run in runs])
    axes.loglog(machines, runs[0]["total_ms"] * machines[0] / machines, "--", color="grey", label="ideal")
    axes.loglog(machines, [run["total_ms"] for run in runs], "o-", label="measured")
    for run in runs:
        place = (run["machines"], run["total_ms"])
        axes.annotate(f"{run['total_ms']:.0f} ms", place, xytext=(5, 4), textcoords="offset points")
    axes.set(title="16 million agents in all", ylabel="ms a step")


def draw_split(axes, runs: list[Run]) -> None:
    labels, below = [f"{run['machines']:,.0f}" for run in runs], np.zeros(len(runs))
    for part, colour in (("compute", "C0"), ("codec", "C3"), ("network", "C1"), ("waiting", "lightgrey")):
        ms = np.array([split_ms(run)[part] for run in runs])
        axes.bar(labels, ms, bottom=below, color=colour, label=part)
        below += ms
    axes.set(title="Where a step goes, at 2 million a machine", ylabel="ms", ylim=(0, 1.25 * below.max()))


def draw() -> None:
    figure, panels = plt.subplots(1, 3, figsize=(13, 4), layout="constrained")
    weak, strong = [RUNS[name] for name in WEAK], [RUNS[name] for name in STRONG]
    draw_weak(panels[0], weak, RUNS[LATER])
    draw_strong(panels[1], strong)
    draw_split(panels[2], [*weak, RUNS[LATER]])
    for axes, runs in zip(panels[:2], (weak, strong), strict=True):
        axes.set_xticks([run["machines"] for run in runs], [f"{run['machines']:,.0f}" for run in runs])
        axes.yaxis.set_major_formatter("{x:g}")
        axes.minorticks_off()
        axes.margins(0.14)
    for axes in panels:
        axes.set_xlabel("one-core machines")
        axes.spines[["top", "right"]].set_visible(False)
        axes.legend(frameon=False, ncols=2 if axes is panels[2] else 1)
    figure.savefig(PICTURE, dpi=110)


if __name__ == "__main__":
    print_measurements()
    print_model(fit([RUNS[name] for name in FITTED]))
    draw()
