#!/usr/bin/env python3
"""Draws the plot of docs/performance.md from results/one-machine.csv."""

import csv
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

BENCH = Path(__file__).resolve().parent
SERIES = {"baseline_ns": ("v0.1.0", "#b0b0b0", -0.2), "new_ns": ("now", "#3b7dbf", 0.2)}


def draw(axes, runs: list[dict]) -> None:
    models = list(dict.fromkeys(run["model"] for run in runs))
    for column, (label, colour, shift) in SERIES.items():
        times = [[float(run[column]) for run in runs if run["model"] == m and run[column]] for m in models]
        places = [index + shift for index in range(len(models))]
        axes.bar(places, [median(each) for each in times], 0.4, color=colour, label=label)
        for place, each in zip(places, times, strict=True):
            axes.plot([place] * len(each), each, "k.")
    axes.set_xticks(range(len(models)), models)
    axes.set_ylabel("ns of CPU time per update")
    axes.margins(y=0.2)
    axes.legend(ncol=2, loc="upper left", frameon=False)


def main() -> None:
    with open(BENCH / "results" / "one-machine.csv") as file:
        runs = list(csv.DictReader(file))
    processors = list(dict.fromkeys(run["processor"] for run in runs))
    figure, panels = plt.subplots(1, len(processors), figsize=(12, 3.6), layout="constrained")
    for axes, processor in zip(panels, processors, strict=True):
        draw(axes, [run for run in runs if run["processor"] == processor])
        axes.set_title(processor)
    figure.savefig(BENCH.parent / "docs" / "images" / "performance.png", dpi=100)


if __name__ == "__main__":
    main()
