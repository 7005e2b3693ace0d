"""A job is given a new folder as `results/`; `latest` then has the whole path in it, so in the folder, once
that is renamed, it leads to the result of whichever run next gets the old name.

Class: wrong answer
Promise: P48 (the same job again goes on from `latest` to the same result), P78 (a folder goes on only with
  its own model, seed, parameters and first state)
"""

from pathlib import Path

from _jobs import CONTROL, halo, held_by, main, reference

MODEL = ("jumpers", "--set=side=12")


def case():
    folder = "results" if CONTROL else "results/"
    halo("job", folder, *MODEL, "--seed=1", "--steps=10", SLURM_JOB_ID="1")
    Path("results").rename("seed-1")
    halo("job", folder, *MODEL, "--seed=2", "--steps=10", SLURM_JOB_ID="2")
    further = halo("job", "seed-1", "--steps=20", code=None, SLURM_JOB_ID="3")
    held = held_by("seed-1/latest")
    if further.code == 0 and held == reference(*MODEL, "--seed=1", "--steps=20"):
        return "ok: the renamed folder goes on with its own run"
    whose = "seed 2's" if held == reference(*MODEL, "--seed=2", "--steps=20") else held
    return f"BUG: the job in seed 1's folder ends with {further.code}, and its result is {whose}"


main(case)
