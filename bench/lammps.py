#!/usr/bin/env python3
"""Times spheres against LAMMPS 2025, which conda-forge has, in turn, over steps 100 to 200."""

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


def lammps_seconds(scratch: Path, ranks: int, **variables) -> float:
    script = Path(__file__).resolve().with_name("spheres.lammps")
    # Its styles for OpenMP are the faster ones even on one thread.
    command = ["lmp", "-sf", "omp", "-in", script, "-log", "none"]
    if ranks > 1:
        mpirun = Path(shutil.which("lmp")).with_name("mpirun")  # of the MPI that it was built with
        command = [mpirun, "--allow-run-as-root", "--bind-to", "none", "-n", str(ranks), *command]
    for name, value in variables.items():
        command += ["-var", name, str(value)]
    environment = os.environ | {"OMP_NUM_THREADS": "1"}
    log = subprocess.run(
        command, cwd=scratch, env=environment, capture_output=True, text=True, check=True
    ).stdout
    energy = float(re.findall(r"^ *200 +(\S+)", log, re.MULTILINE)[-1])
    # LAMMPS places atoms in the whole cube and not tile by tile, which leaves 5% more overlap.
    require(
        abs(energy / ENERGIES[200] - 1.05) <= 0.02,
        f"LAMMPS's energy, {energy:.5f}, is that of the same rules",
    )
    return float(re.findall(r"Loop time of (\S+)", log)[-1])


def halo_seconds(scratch: Path, nodes: int, settings: dict, seed: int) -> float:
    """The difference between the stepping times of two runs, which leaves out starting and saving."""

    def run(steps):
        engine = ["--nodes", nodes, "--threads", 1, "--save-every", 0, "--dir", scratch / "run"]
        result = simulate("run", "spheres", settings, "--seed", seed, "--steps", steps, *engine)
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
        "--skins", type=float, nargs="+", default=[0.3, 0.4, 0.5, 0.6], help="LAMMPS's, to try"
    )
    parser.add_argument("--nodes", type=int, default=1, help="of one thread, against as many MPI ranks")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    if not shutil.which("lmp"):
        sys.exit("LAMMPS is missing: conda install -c conda-forge 'lammps=*=cpu*openmpi*'")

    agents = 250 * (options.side // 6) ** 3
    to_ns = 1e9 * options.nodes / (agents * TIMED_STEPS)
    (ROOT / "runs").mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(prefix="bench-lammps-", dir=ROOT / "runs") as folder:
        scratch = Path(folder)

        def lammps_ns(skin, seed):
            variables = {"side": options.side, "agents": agents, "seed": seed, "skin": skin}
            return to_ns * lammps_seconds(scratch, options.nodes, **variables)

        def halo_ns(precision, seed):
            settings = {"side": options.side, "precision": precision}
            return to_ns * halo_seconds(scratch, options.nodes, settings, seed)

        best = options.skins[0]
        if len(options.skins) > 1:
            by_skin = {skin: lammps_ns(skin, options.seed) for skin in options.skins}
            print("LAMMPS by skin:", ", ".join(f"{skin}: {ns:.1f}" for skin, ns in by_skin.items()))
            best = min(by_skin, key=by_skin.get)
        rounds = [
            (lammps_ns(best, seed), halo_ns("compact", seed), halo_ns("double", seed))
            for seed in range(options.seed, options.seed + options.rounds)
        ]

    theirs, *ours = zip(*rounds, strict=True)
    print(f"LAMMPS with skin {best}, ns of a core per update:", *(f"{ns:.1f}" for ns in theirs))
    for precision, times in zip(("compact", "double"), ours, strict=True):
        ratio = statistics.median(theirs) / statistics.median(times)
        print(f"halo, {precision}:", *(f"{ns:.1f}" for ns in times), f"({ratio:.2f} times as fast)")


if __name__ == "__main__":
    main()
