#!/usr/bin/env python3
"""Times spheres on one core against LAMMPS (Debian's package `lammps`), in turn, over steps 100 to 200."""

import argparse
import os
import re
import shutil
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

from benchmark import ROOT, require, simulate
from spheres import ENERGIES, check

TIMED_STEPS = 100
TABLE_POINTS = 100
ENERGY_RATIO = 100  # the model's energy counts 2.5 (1 - d)^2 for each of two agents; the table, 0.05 for both


def write_table(path: Path) -> None:
    distances = [max(point / TABLE_POINTS, 1e-4) for point in range(TABLE_POINTS + 1)]
    rows = [f"{i} {d} {0.05 * (1 - d) ** 2} {0.1 * (1 - d)}" for i, d in enumerate(distances, 1)]
    path.write_text("\n".join(["PUSH", f"N {len(rows)}", "", *rows, ""]))


def lammps_seconds(scratch: Path, **variables) -> float:
    command = ["lmp", "-in", Path(__file__).resolve().with_name("spheres.lammps"), "-log", "none"]
    for name, value in variables.items():
        command += ["-var", name, str(value)]
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    log = subprocess.run(
        command, cwd=scratch, env=environment, capture_output=True, text=True, check=True
    ).stdout
    energy = ENERGY_RATIO * float(re.findall(r"^ *200 +(\S+)", log, re.MULTILINE)[-1])
    # LAMMPS places atoms in the whole cube and not tile by tile, which leaves 5% more overlap.
    require(
        abs(energy / ENERGIES[200] - 1.05) <= 0.02,
        f"LAMMPS's energy, {energy:.5f}, is that of the same rules",
    )
    return float(re.findall(r"Loop time of (\S+)", log)[-1])


def halo_seconds(scratch: Path, side: int, seed: int) -> float:
    """The difference between the stepping times of two runs, which leaves out starting and saving."""

    def run(steps):
        arguments = [
            "--seed",
            seed,
            "--steps",
            steps,
            "--threads",
            1,
            "--save-every",
            0,
            "--dir",
            scratch / "run",
        ]
        result = simulate("run", "spheres", {"side": side}, *arguments)
        shutil.rmtree(scratch / "run")
        return result

    short, long = run(100), run(100 + TIMED_STEPS)
    check(long)
    return long.done["stepping_s"] - short.done["stepping_s"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--side", type=int, default=120, help="at least 60; 120 holds 2 million agents")
    parser.add_argument(
        "--skins", type=float, nargs="+", default=[0.2, 0.3, 0.4, 0.5], help="LAMMPS's, to try"
    )
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    if not shutil.which("lmp"):
        sys.exit("LAMMPS is missing: apt-get install lammps")

    agents = 250 * (options.side // 6) ** 3
    to_ns = 1e9 / (agents * TIMED_STEPS)
    (ROOT / "runs").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-lammps-", dir=ROOT / "runs") as folder:
        scratch = Path(folder)
        write_table(scratch / "push.table")

        def lammps_ns(skin):
            return to_ns * lammps_seconds(
                scratch, side=options.side, agents=agents, seed=options.seed, skin=skin
            )

        by_skin = {skin: lammps_ns(skin) for skin in options.skins}
        best = min(by_skin, key=by_skin.get)
        rounds = [
            (to_ns * halo_seconds(scratch, options.side, options.seed), lammps_ns(best))
            for _ in range(options.rounds)
        ]

    print("LAMMPS, ns per update by skin:", ", ".join(f"{skin}: {ns:.1f}" for skin, ns in by_skin.items()))
    ours, theirs = zip(*rounds, strict=True)
    for name, times in (("halo", ours), (f"LAMMPS with skin {best}", theirs)):
        print(
            f"{name}: {statistics.median(times):.1f} ns per update, from {min(times):.1f} to {max(times):.1f}"
        )
    print(f"halo is {statistics.median(theirs) / statistics.median(ours):.2f} times as fast")


if __name__ == "__main__":
    main()
