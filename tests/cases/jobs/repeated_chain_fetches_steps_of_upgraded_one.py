"""A chain of 0.2.0 goes on with this release, and that job is killed. The user then repeats the chain by
removing `latest`, since the release mends its results. The second job of the new chain fetches the steps that
the killed job has left, which come from those of 0.2.0, and ends with 0.

Class: wrong answer
Promise: P16, P76
"""

import os
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    HALO,
    Process,
    cut_power,
    held_by,
    latest,
    main,
    reference,
    run_job,
    set_machines,
    start_job,
    wait_for,
)


def case():
    set_machines(1)
    run = ("network", "--seed=3", "--set=neurons=20")
    old = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    Process(old, "job", "results", *run, "--steps=20", SLURM_JOB_ID="77").finish()
    killed = start_job(*run, ENDLESS, "--save-every=10", "--archive-every=1000")
    wait_for("saves", lambda: killed.told() > latest() + 20, seconds=200)
    cut_power()
    last = f"--steps={killed.told() + 200}"
    Path("results/latest").unlink()
    run_job(*run, "--steps=25")
    run_job(*run, last)
    if held_by("results/latest") != reference(*run, last):
        return "BUG: the repeated chain has ended with 0, and with a state that is not the reference's"
    return "ok: the repeated chain has computed its own steps"


main(case, seconds=600)
