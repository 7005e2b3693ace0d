"""A job of 0.2.0 is killed after it has confirmed steps that have no archive. The next job, of this release,
has the same machines and their data, but fetches nothing. It computes those steps again, so a step that was
confirmed is announced a second time, with another digest.

Class: lost data
Promise: P11; cluster.md: "The next job fetches what one has left"
"""

import os
from pathlib import Path

from _jobs import CONTROL, ENDLESS, HALO, Process, cut_power, latest, main, run_job, wait_for

RUN = ("network", "--seed=3", "--set=neurons=20", "--save-every=10")


def case():
    program = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    old = (program, "job", "results", *RUN, "--archive-every=1000", "--json")
    Process(*old, "--steps=10", SLURM_JOB_ID="76").finish()
    killed = Process(*old, ENDLESS, SLURM_JOB_ID="77")
    wait_for("saves that have no archive", lambda: killed.told() >= latest() + 30)
    cut_power()
    confirmed = {saved["step"]: saved["digest"] for saved in killed.events("saved")}
    for saved in run_job(*RUN, f"--steps={killed.told() + 500}").events("saved"):
        if confirmed.get(saved["step"], saved["digest"]) != saved["digest"]:
            return f"BUG: step {saved['step']} was confirmed and is on the disks, but now has another digest"
    return "ok: no confirmed step has been taken back"


main(case)
