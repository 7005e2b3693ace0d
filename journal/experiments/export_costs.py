"""What each export format costs, and what the Python package pays for driving the command.

Run from the root of a built checkout, with build/venv/bin/python. Prints three tries of each.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import h5py
import pandas as pd

sys.path.insert(0, "python")
import halosim


def timed(name, work):
    seconds = []
    for _ in range(3):
        start = time.perf_counter()
        work()
        seconds.append(f"{time.perf_counter() - start:.2f}")
    print(f"{name}: {', '.join(seconds)} s", flush=True)


def export(run, file_format, out):
    command = ["build/bin/halo", "export", run.path, "--format", file_format, "--out", out, "--threads", "1"]
    subprocess.run(command, check=True, capture_output=True)


def read_hdf5(path):
    with h5py.File(path) as file:
        return [dataset[...] for kind in file["agents"].values() for dataset in kind.values()]


def compare_parsers(path):
    exact = pd.read_csv(path, usecols=["x"], dtype=str).x.astype(float)
    wrong = (pd.read_csv(path, usecols=["x"]).x != exact).sum()
    print(f"pandas's default parser changes {wrong} of {len(exact)} values of x")


with tempfile.TemporaryDirectory() as scratch:
    run = halosim.run(
        "cortex", seed=1, steps=1000, dir=f"{scratch}/run", parameters={"scale": 0.5}, threads=4
    )
    print(run.status().saved, "load", os.getloadavg()[0])
    for file_format in ("hdf5", "vtkhdf", "csv", "swc"):
        folder = Path(scratch, file_format)
        folder.mkdir()
        timed(f"export as {file_format}", lambda: export(run, file_format, folder / "out"))  # noqa: B023
        files = [path for path in folder.rglob("*") if path.is_file()]
        print(f"  {sum(path.stat().st_size for path in files) / 1e6:.0f} MB in {len(files)} files")
    timed("h5py reads it", lambda: read_hdf5(f"{scratch}/hdf5/out"))
    timed("pandas reads it", lambda: pd.read_csv(f"{scratch}/csv/out", dtype={"id": str}, low_memory=False))
    compare_parsers(f"{scratch}/csv/out")
    timed("status", run.status)
    timed("observables", run.observables)
    timed("all segments", lambda: run.arrays("Segment"))
    timed("one field of the somata", lambda: run.arrays("Soma", fields=["layer"]))
    timed("a grid", lambda: run.grid("cue"))
    print("load", os.getloadavg()[0])
