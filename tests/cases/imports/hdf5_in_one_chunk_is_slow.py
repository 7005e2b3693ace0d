"""A grid that is gzipped as one HDF5 chunk, as R's rhdf5 saves by default, is inflated anew for each of its
planes.

Class: broken promise
Promise: docs/import.md: HDF5 with gzip is taken, and "An import reads its file twice"
"""

import subprocess
import time

import h5py
import numpy as np
from _common import CONTROL, HALO, HERE, bug, halo, main, ok

SIDE = 256
MODEL = [str(HERE / "block.cpp"), f"--set=voxels={SIDE}"]


def seconds(name, planes_in_a_chunk, limit):
    values = np.random.default_rng(1).random((SIDE,) * 3).round(3)
    with h5py.File(f"{name}.h5", "w") as file:
        file["agents/Cell/position"] = [[1.0, 1, 1]]
        file.create_dataset("grids/cue", data=values, compression=1, chunks=(planes_in_a_chunk, SIDE, SIDE))
    words = [
        HALO,
        "run",
        *MODEL,
        "--seed=1",
        "--steps=0",
        "--threads=2",
        f"--dir={name}",
        f"--import={name}.h5",
    ]
    start = time.monotonic()
    with subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as run:
        try:
            assert run.wait(limit) == 0
        except subprocess.TimeoutExpired:
            run.kill()
            return None
    return time.monotonic() - start


def case():
    halo("describe", *MODEL)
    usual = seconds("planes", 1, 60)
    assert usual, "this machine is too busy"
    taken = seconds("whole", 1 if CONTROL else SIDE, 5 * usual)
    if taken is None:
        return bug(
            f"with a chunk for each plane the run takes {usual:.0f} s; with one chunk, over five "
            f"times as long"
        )
    return ok(f"{taken:.0f} s, against {usual:.0f} s")


main(case)
