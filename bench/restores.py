#!/usr/bin/env python3
"""Times the restore of a grown `cortex` on one node, and checks the digest of the step after it.

The state is made once, and kept in --states. The time is from the node's log, since the start of its epoch.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from datetime import datetime
from pathlib import Path

from benchmark import ROOT, halo, require, simulate

STEPS = 1000


def grown_state(scale: float, states: Path) -> tuple[Path, str]:
    """Its folder, and the digest of the next step in a run that restored nothing."""
    folder, answer = states / f"cortex-{scale}", states / f"cortex-{scale}.digest"
    if not answer.exists():
        run = ["--seed=42", "--save-every=0", "--overwrite", f"--dir={folder}"]
        digest = simulate("run", "cortex", {"scale": scale}, *run, f"--steps={STEPS + 1}").done["digest"]
        simulate("run", "cortex", {"scale": scale}, *run, f"--steps={STEPS}")
        answer.write_text(digest)
    return folder, answer.read_text()


def seconds_between(log: list[str], first: str, second: str) -> float:
    times = [
        datetime.fromisoformat([line for line in log if text in line][-1][:23]) for text in (first, second)
    ]
    return (times[1] - times[0]).total_seconds()


def restore(state: Path, digest: str, threads: int, scratch: Path) -> float:
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        copy = shutil.copytree(state, Path(folder) / "run")
        subprocess.run(["sync", "--file-system", copy], check=True)
        told = halo("resume", copy, f"--steps={STEPS + 1}", f"--threads={threads}", "--json")
        require(json.loads(told.splitlines()[-1])["digest"] == digest, f"the next step has digest {digest}")
        log = [line for path in copy.rglob("*.log") for line in path.read_text().splitlines()]
        return seconds_between(log, "begins at step", "restored step")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scale", type=float, default=19, help="about a million agents for each")
    parser.add_argument("--threads", type=int, default=32)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--states", type=Path, default=ROOT / "runs")
    parser.add_argument("--scratch", type=Path, default=ROOT / "runs", help="the disk that is read")
    options = parser.parse_args()
    for folder in (options.states, options.scratch):
        folder.mkdir(parents=True, exist_ok=True)
    state, digest = grown_state(options.scale, options.states)
    seconds = [restore(state, digest, options.threads, options.scratch) for _ in range(options.repeats)]
    print("restored in", *(f"{each:.2f}" for each in seconds), "s")


if __name__ == "__main__":
    main()
