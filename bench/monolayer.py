#!/usr/bin/env python3
"""Runs OpenVT's two experiments with `monolayer`, and plots them against its published figures."""

import argparse
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
from matplotlib.collections import EllipseCollection
from matplotlib.figure import Figure

from benchmark import ROOT, halo, require, simulate

MINUTES, CYCLE = 0.1, 443.5
PUBLISHED_RELAXATION, PUBLISHED_CYCLES = 88.7, 11.05


def relax(axes) -> None:
    result = simulate("reference", "monolayer", {"experiment": "relaxation"}, "--seed", 1, "--steps", 4000)
    width = 2 * np.array(result.observables["radius"])
    time = MINUTES * np.arange(len(width))
    reached = np.interp(90, width, time)
    require(abs(reached - PUBLISHED_RELAXATION) < 0.3, f"11 cells relax in {reached:.2f} min")
    axes.plot(time, width, label=f"halo: {reached:.1f} min")
    axes.plot(PUBLISHED_RELAXATION, 90, "o", color="black", label=f"OpenVT: {PUBLISHED_RELAXATION} min")
    axes.set(xlabel="minutes", ylabel="width in µm", title="11 cells relax to 90 µm")
    axes.legend(loc="lower right")


def grow(seed: int):
    """The number of cells in each step, and the last state."""
    with tempfile.TemporaryDirectory() as scratch:
        engine = ["--threads", 1, "--dir", f"{scratch}/run"]
        result = simulate("run", "monolayer", {}, "--seed", seed, "--steps", 10**6, *engine)
        halo("export", f"{scratch}/run", "--format", "csv", "--out", f"{scratch}/cells.csv")
        return np.array(result.observables["cells"]), pd.read_csv(f"{scratch}/cells.csv")


def plot_growth(axes, counts) -> None:
    cycles = np.array([np.argmax(cells >= 1000) for cells in counts]) * MINUTES / CYCLE
    mean, deviation = cycles.mean(), cycles.std(ddof=1)
    print(f"cycles to 1,000 cells: {mean:.3f} +- {deviation:.3f}, {cycles.min():.2f} to {cycles.max():.2f}")
    require(
        abs(mean - PUBLISHED_CYCLES) < 3 * deviation / len(cycles) ** 0.5,
        "the mean is OpenVT's, within 3 errors",
    )
    for cells in counts:
        axes.semilogy(np.arange(0, len(cells), 50) * MINUTES / CYCLE, cells[::50], "C0", lw=0.5, alpha=0.25)
    axes.plot([], [], "C0", label=f"halo: {mean:.2f} on average")
    axes.plot(PUBLISHED_CYCLES, 1000, "o", color="black", label=f"OpenVT: {PUBLISHED_CYCLES}")
    axes.set(xlabel="cycles", ylabel="cells", title=f"One cell becomes 1,000, with {len(cycles)} seeds")
    axes.legend(loc="lower right")


def plot_colony(axes, cells: pd.DataFrame) -> None:
    centres, size = cells[["x", "y"]] - cells[["x", "y"]].mean(), 2 * cells.radius
    discs = EllipseCollection(size, size, 0, units="xy", offsets=centres, offset_transform=axes.transData)
    discs.set(array=cells.free_area, edgecolor="white", linewidth=0.2)
    axes.figure.colorbar(axes.add_collection(discs), label="free share of the area", shrink=0.8)
    axes.set(xlim=(-190, 190), ylim=(-190, 190), aspect="equal", xlabel="µm", title="Seed 1 at its end")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seeds", type=int, default=100, help="each takes about 2 s")
    parser.add_argument("--out", type=Path, default=ROOT / "docs/images/monolayer.png", help="the plot")
    options = parser.parse_args()
    figure = Figure((13, 4), layout="constrained")
    left, middle, right = figure.subplots(1, 3)
    relax(left)
    with ThreadPoolExecutor(4) as pool:
        counts, states = zip(*pool.map(grow, range(1, options.seeds + 1)), strict=True)
    cells = pd.concat(states)
    print(f"share of cells with no free outline: {(cells.free_outline < 0.01).mean():.3f}")
    print(f"median free area: {cells.free_area.median():.3f}")
    plot_growth(middle, counts)
    plot_colony(right, states[0])
    figure.savefig(options.out, dpi=100)
