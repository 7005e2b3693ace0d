"""The second job of a chain of 0.2.0 is killed. The user repeats the chain with this release, by removing
`latest`. The two releases agree up to the end of the first job, and differ later. The second job of the new
chain fetches the steps that 0.2.0 has left, and ends with 0.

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
    main,
    need,
    reference,
    run_job,
    set_machines,
    wait_for,
)

RUN = ("network", "--seed=3", "--set=neurons=20")


def case():
    set_machines(1)
    program = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    old = (program, "job", "results", *RUN, "--save-every=10", "--archive-every=1000", "--json")
    Process(*old, "--steps=0", SLURM_JOB_ID="76").finish()
    need(held_by("results/latest") == reference(*RUN, "--steps=0"), "the releases differ at once")
    killed = Process(*old, ENDLESS, SLURM_JOB_ID="77")
    wait_for("saves", lambda: killed.told() >= 40)
    cut_power()
    last = f"--steps={killed.told() + 200}"
    Path("results/latest").unlink()
    run_job(*RUN, "--steps=0")
    run_job(*RUN, last)
    if held_by("results/latest") != reference(*RUN, last):
        return "BUG: the repeated chain has ended with 0, and with a state that is not the reference's"
    return "ok: the repeated chain has computed its own steps"


main(case)
