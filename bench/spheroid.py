#!/usr/bin/env python3
"""Times `spheroid` against PhysiCell, in turn, on the cores that this process may use.

Both start from the same cells, take the same steps of mechanics, and save only at the end. PhysiCell keeps
its usual step for diffusion, with which its oxygen is the less accurate: see docs/validation.md.
"""

import argparse
import os
import tempfile
from pathlib import Path

import pandas as pd

import physicell
from benchmark import children_cpu_seconds, halo, require, simulate

# For each number of cells: the ball's radius, the cube's side, and the minutes to simulate.
CASES = {1000: (90, 400, 720), 100_000: (411, 1100, 30)}


def timed(work) -> tuple:
    before = children_cpu_seconds()
    return work(), children_cpu_seconds() - before


def compare(options, seed: int, scratch: Path) -> None:
    radius, side, minutes = CASES[options.cells]
    cells = physicell.ball(radius)
    settings = {"side": side, "first_radius": radius, "immune_cells": 0, "minutes": options.step}
    engine = ["--threads", options.threads, "--save-every", 0, "--dir", scratch / "halo"]
    steps = round(minutes / options.step)
    ours, our_cpu = timed(
        lambda: simulate("run", "spheroid", settings, "--seed", seed, "--steps", steps, *engine)
    )
    case = (cells, side, minutes, options.threads, seed)
    their_wall, their_cpu = timed(
        lambda: physicell.run(options.physicell, scratch / "physicell", *case, dt_mechanics=options.step)
    )

    theirs = physicell.read_state(scratch / "physicell/output/final.xml")
    halo("export", scratch / "halo", "--format", "csv", "--sample", 0.001, "--out", scratch / "state.csv")
    voxels = pd.read_csv(scratch / "state.grids.csv")
    lowest = voxels[voxels.kind == "oxygen"].value.min()
    living, necrotic = (ours.observables[name][-1] for name in ("living", "necrotic"))
    print(f"necrotic cells: {necrotic} and {theirs['necrotic'].sum()}")
    require(ours.observables["living"][0] == len(cells), f"both start with {len(cells)} cells")
    expected = theirs["living"].sum()
    require(
        abs(living - expected) < 0.05 * expected + 3 * expected**0.5,
        f"{living} living cells are near {expected}",
    )
    # PhysiCell takes up oxygen once in 0.01 min, a tenth or more at a time, and reports what is left.
    left = theirs["lowest_oxygen"]
    require(0.85 * lowest < left < 1.05 * lowest, f"the lowest oxygen, {lowest:.2f}, is near {left:.2f}")
    our_wall = ours.done["wall_s"]
    print(f"processor time: halo {our_cpu:.2f} s, PhysiCell {their_cpu:.2f} s; load {os.getloadavg()[0]:.0f}")
    print(f"wall time: halo {our_wall:.2f} s, PhysiCell {their_wall:.2f} s")
    print(f"{their_wall / our_wall:.1f} times as fast as PhysiCell", flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument(
        "physicell", type=Path, help="its built `heterogeneity` sample, with config/ beside it"
    )
    parser.add_argument("--cells", type=int, choices=CASES, default=1000, help="about so many at the start")
    parser.add_argument("--threads", type=int, default=1, help="for each program")
    parser.add_argument("--step", type=float, default=0.1, help="of mechanics, in minutes")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one pair of runs for each")
    options = parser.parse_args()
    for seed in options.seeds:
        with tempfile.TemporaryDirectory() as scratch:
            compare(options, seed, Path(scratch))
