#!/usr/bin/env python3
"""Grows a spheroid with a necrotic core in PhysiCell and in halo, and plots both.

PhysiCell takes over an hour for this. Its output stays in the folder, and is used again if it is there.
"""

import argparse
import tempfile
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pandas as pd
from matplotlib.collections import EllipseCollection
from matplotlib.figure import Figure

import physicell
from benchmark import ROOT, halo, simulate

STEPS_PER_HOUR = 600
HALO_SEEDS = (1, 2, 3)
USUAL, FINER = "PhysiCell", "PhysiCell, finer diffusion"
DIFFUSION_STEPS = {USUAL: 0.01, FINER: 0.002}
STYLES = {"halo": ("C0", "-"), USUAL: ("C1", "--"), FINER: ("black", ":")}


@dataclass
class Case:
    name: str
    radius: int
    side: int
    diffusion: int
    hours: int
    hours_apart: int
    physicell_runs: tuple[str, ...]  # one for each seed, from 1


# Oxygen diffuses more slowly than the usual 100,000, so that a small tumour runs short of it.
CASES = [
    Case("growth", 130, 500, 25_000, 48, 2, (USUAL, USUAL, FINER)),
    Case("necrosis", 150, 400, 10_000, 12, 1, (USUAL, FINER)),
]


def measure(state: dict) -> dict:
    """A radius is that of the even ball with the same mean squared distance from the centre."""
    squares = (state["position"] ** 2).sum(axis=1)
    core = squares[state["necrotic"]]
    return {
        "living": state["living"].sum(),
        "necrotic": len(core),
        "radius": np.sqrt(5 / 3 * squares.mean()),
        "core_radius": np.sqrt(5 / 3 * core.mean()) if len(core) >= 20 else np.nan,
        "lowest_oxygen": state["lowest_oxygen"],
    }


def physicell_states(options, case: Case, seed: int, program: str) -> list[dict]:
    folder = options.folder / f"{case.name}-{seed}"
    if not folder.exists():
        more = {"dt_diffusion": DIFFUSION_STEPS[program], "diffusion_coefficient": case.diffusion}
        run = (physicell.ball(case.radius), case.side, 60 * case.hours, options.threads, seed)
        physicell.run(options.physicell, folder, *run, save_every=60 * case.hours_apart, **more)
    numbers = range(1, case.hours // case.hours_apart + 1)
    return [physicell.read_state(folder / f"output/output{number:08}.xml") for number in numbers]


def halo_states(options, case: Case, seed: int):
    settings = {
        "side": case.side,
        "first_radius": case.radius,
        "diffusion": case.diffusion,
        "immune_cells": 0,
    }
    apart, steps = case.hours_apart * STEPS_PER_HOUR, case.hours * STEPS_PER_HOUR
    with tempfile.TemporaryDirectory() as scratch:
        engine = ["--threads", options.threads, "--keep-every", apart, "--dir", f"{scratch}/run"]
        simulate("run", "spheroid", settings, "--seed", seed, "--steps", steps, *engine)
        for step in range(apart, steps + 1, apart):
            halo("export", f"{scratch}/run", "--step", step, "--format", "csv", "--out", f"{scratch}/s.csv")
            cells, voxels = pd.read_csv(f"{scratch}/s.csv"), pd.read_csv(f"{scratch}/s.grids.csv")
            yield {
                "minute": 60 * step / STEPS_PER_HOUR,
                "position": cells[["x", "y", "z"]].to_numpy() - case.side / 2,
                "volume": 4 / 3 * np.pi * cells["body.radius"].to_numpy() ** 3,
                "living": cells["death.fate"].to_numpy() == 0,
                "necrotic": cells["death.fate"].to_numpy() >= 2,
                "lowest_oxygen": voxels[voxels.kind == "oxygen"].value.min(),
            }


def plot_slice(axes, state: dict, program: str) -> None:
    squares = (3 / (4 * np.pi) * state["volume"]) ** (2 / 3) - state["position"][:, 2] ** 2
    cut = squares > 0
    size, centres = 2 * np.sqrt(squares[cut]), state["position"][cut, :2]
    discs = EllipseCollection(size, size, 0, units="xy", offsets=centres, offset_transform=axes.transData)
    colours = np.where(state["living"], "seagreen", np.where(state["necrotic"], "saddlebrown", "red"))
    discs.set(facecolor=colours[cut], edgecolor="white", linewidth=0.2)
    axes.add_collection(discs)
    title = f"{program}, {state['minute'] / 60:.0f} h"
    axes.set(xlim=(-180, 180), ylim=(-180, 180), aspect="equal", xlabel="µm", title=title)


def plot(table: pd.DataFrame, last_states: dict, picture: Path) -> None:
    figure = Figure((13, 11), layout="constrained")
    growth, necrosis, core = figure.subplots(3, 3)
    radius = ("radius", "radius in µm")
    panels = [
        (growth[0], "growth", "living", "living cells"),
        (growth[1], "growth", *radius),
        (growth[2], "growth", "lowest_oxygen", "lowest oxygen in mmHg"),
        (necrosis[0], "necrosis", "living", "living cells"),
        (necrosis[1], "necrosis", *radius),
        (necrosis[1], "necrosis", "core_radius", "radius in µm, of the tumour and of its core"),
        (necrosis[2], "necrosis", "necrotic", "necrotic cells"),
    ]
    for axes, case, column, label in panels:
        for (program, _), rows in table[table.case == case].groupby(["program", "seed"]):
            axes.plot(rows.hour, rows[column], color=STYLES[program][0], ls=STYLES[program][1], label=program)
        axes.set(xlabel="hours", ylabel=label, title=case.capitalize())
    necrosis[2].set_ylim(0, 1.1 * table.necrotic.max())
    lines = {line.get_label(): line for line in growth[0].lines}
    growth[0].legend(lines.values(), lines.keys())
    for axes, program in zip(core, STYLES, strict=True):
        plot_slice(axes, last_states[program], program)
    figure.savefig(picture, dpi=100)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "physicell", type=Path, help="its built `heterogeneity` sample, with config/ beside it"
    )
    parser.add_argument("--folder", type=Path, default=ROOT / "runs/physicell", help="for PhysiCell's output")
    parser.add_argument("--threads", type=int, default=4, help="for each program")
    options = parser.parse_args()
    rows, last_states = [], {}
    for case in CASES:
        theirs = enumerate(case.physicell_runs, 1)
        runs = {(program, seed): physicell_states(options, case, seed, program) for seed, program in theirs}
        runs |= {("halo", seed): list(halo_states(options, case, seed)) for seed in HALO_SEEDS}
        for (program, seed), states in runs.items():
            run = {"case": case.name, "program": program, "seed": seed}
            rows += [run | {"hour": round(state["minute"] / 60)} | measure(state) for state in states]
            last_states[program] = states[-1]
    table = pd.DataFrame(rows)
    table.to_csv(ROOT / "bench/results/spheroid-growth.csv", index=False, float_format="%.2f")
    plot(table, last_states, ROOT / "docs/images/spheroid.png")
    print(table.groupby(["case", "program", "seed"]).tail(1).round(2).to_string(index=False))
