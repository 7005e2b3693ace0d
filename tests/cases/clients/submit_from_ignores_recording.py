"""`halo submit --from CLUSTER_FILE` is given again with --frames and --lineage, and answers with the earlier
run, which records nothing.

Class: wrong answer
Promise: P25 (different runs never share an id); docs/recording.md: "A run that starts --from another needs
  --frames and --lineage again"
"""

import csv
from pathlib import Path

from _common import CONTROL, Bug, cluster, events, halo, main


def number(done):
    return next(event["run"] for event in events(done) if event["event"] == "submitted")


def fault_with(source, file):
    submit = [
        "submit",
        "--from",
        source,
        "--from-step",
        10,
        "--steps",
        20,
        "--cluster",
        file,
        "--watch",
        "--json",
    ]
    first = None if CONTROL else number(halo(*submit))
    done = halo(*submit, "--frames", "every=5", "--lineage", check=False)
    if done.returncode == 2:
        return f"it is refused as a repeat: {done.stderr.strip()}"
    second = number(done)
    out = halo(
        "export", file, "--run", second, "--table", "frames", "--format", "csv", "--out", "f.csv", check=False
    )
    if out.returncode != 0:
        return (
            f"submit with --frames gave run {second} (without: run {first}), exit {done.returncode}; "
            f"{out.stderr[:60]}"
        )
    steps = sorted({int(row["step"]) for row in csv.DictReader(Path("f.csv").read_text().splitlines())})
    return None if steps == [10, 15, 20] else f"the frames are {steps}"


def case():
    halo("run", "epidemic", "--seed", 2, "--steps", 10, "--threads", 1, "--dir", "origin")
    with cluster() as file:
        halo("submit", "epidemic", "--seed", 1, "--steps", 10, "--cluster", file, "--watch")
        faults = {"the cluster": fault_with(file, file), "a folder": fault_with("origin", file)}
    if any(faults.values()):
        raise Bug(" | ".join(f"from {source}: {fault}" for source, fault in faults.items() if fault))
    return "both runs have frames 10, 15 and 20"


main(case)
