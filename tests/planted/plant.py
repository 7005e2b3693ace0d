#!/usr/bin/env python3
"""Shows that the checks can fail: builds the last commit once with each patch of this folder, in a scratch
folder, and runs the unit tests, the simulation, a campaign on real processes and some random tissues against
each build.

A build with no patch must pass them all. Exits with 1 if it does not, or if a planted bug escapes.
"""

import argparse
import re
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
UNIT_TESTS = [
    f"{layer}_test"
    for layer in ("search", "step", "platform", "exchange", "checkpoint", "keeper", "cluster", "job")
]
TARGETS = ["halo", "halo_simulate", "test_models", "model_cortex", "model_jumpers", *UNIT_TESTS]
CONTROL = "0-no-bug"
LONGEST_CHECK_S = 1200


def configure(scratch):
    (scratch / "source").mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(["git", "-C", ROOT, "archive", "HEAD"], check=True, capture_output=True).stdout
    subprocess.run(["tar", "-x", "--touch", "-C", scratch / "source"], input=archive, check=True)
    quietly("cmake", "-S", scratch / "source", "-B", scratch / "build", "-G", "Ninja")
    (scratch / "build/bin").mkdir(exist_ok=True)
    shutil.copy(ROOT / "build/bin/etcd", scratch / "build/bin")


def quietly(*command):
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode != 0:
        sys.exit(result.stdout + result.stderr)


def build(scratch, bug):
    """Leaves its programs in a folder named after it."""
    patch = (
        ["true"]
        if bug == CONTROL
        else ["patch", "-p1", "-d", scratch / "source", "-i", HERE / f"{bug}.patch"]
    )
    quietly(*patch)
    quietly("cmake", "--build", scratch / "build", "--target", *TARGETS)
    quietly(*patch, "--reverse")
    shutil.rmtree(scratch / bug, ignore_errors=True)
    shutil.copytree(scratch / "build/bin", scratch / bug / "bin")
    for shared in ("lib", "include"):
        (scratch / bug / shared).symlink_to(scratch / "build" / shared)


def complaint(log, command, summary):
    """What the pattern `summary` finds in the output of a command that fails. Empty if it passes."""
    with open(log, "w") as output:
        code = subprocess.call(["timeout", str(LONGEST_CHECK_S), *command], stdout=output, stderr=output)
    found = dict.fromkeys(re.findall(summary, log.read_text(errors="replace"), re.MULTILINE))
    return "" if code == 0 else ", ".join(list(found)[:3]) or f"exit code {code}"


def check(folder):
    """Prints a row of the table, and returns whether anything failed."""
    programs = folder / "bin"
    units = [
        complaint(
            folder / f"{name}.log", [programs / name, "--gtest_fail_fast"], r"^\[  FAILED  \] (\S+\.\S+)"
        )
        for name in UNIT_TESTS
    ]
    simulate = [programs / "halo_simulate", "--seeds", "1..300", "--jobs", "2"]
    campaign = [
        ROOT / "tests/promises/campaign.py",
        "--halo",
        programs / "halo",
        "--out",
        folder / "campaign",
    ]
    campaign += ["--faults", "24", "--clusters", "2", "--size", "0.2", "--patience", "75"]
    tissues = [
        "env",
        f"HALO_BUILD={folder}",
        ROOT / "build/venv/bin/python",
        ROOT / "tests/system/compare_models.py",
    ]
    tissues += ["1000001..1000006", "--jobs", "1", "--out", folder / "tissues"]
    cells = [
        ", ".join(filter(None, units)),
        complaint(folder / "simulation.log", simulate, r"^\d+ schedules, (.*)"),
        complaint(folder / "campaign.log", campaign, r"broken: (.*)"),
        complaint(folder / "tissues.log", tissues, r"(\d+ models failed)"),
    ]
    print(f"| {folder.name} | {' | '.join(cell or 'passes' for cell in cells)} |", flush=True)
    return any(cells)


def main():
    bugs = [CONTROL, *sorted(patch.stem for patch in HERE.glob("*.patch"))]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scratch", type=lambda text: Path(text).resolve(), help="for builds and logs")
    parser.add_argument("--only", nargs="+", choices=bugs, default=bugs)
    parser.add_argument("--jobs", type=int, default=3, help="how many builds are checked at once")
    options = parser.parse_args()

    configure(options.scratch)
    print("| Bug | Unit tests | Simulation | Real processes | Random tissues |\n|" + " --- |" * 5, flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        failed = {}
        for bug in options.only:
            build(options.scratch, bug)
            failed[bug] = pool.submit(check, options.scratch / bug)
    return int(any(result.result() == (bug == CONTROL) for bug, result in failed.items()))


if __name__ == "__main__":
    sys.exit(main())
