"""The second job of a chain of 0.2.0, which records, is killed. Its user upgrades, and gives `halo migrate
results MODEL`. The next job cannot fetch the killed one's steps, since "no archive of its chain has a sound
copy" of the first job's rows, though all have. It computes confirmed steps again, with this release's bits.

Class: lost data
Promise: P11, P97; cluster.md: "The next job fetches what one has left"
Cause: ArchiveChain::belongs (archive_chain.cpp) rejects any archive with another plug-in of this release,
  also one that `migrate` has given it, and that the old run descends from.
"""

import os
from pathlib import Path

from _jobs import CONTROL, ENDLESS, Process, cut_power, halo, latest, main, run_job, wait_for

RUN = ("network", "--seed=3", "--set=neurons=20", "--save-every=10", "--frames=every=10,sample=0.05")


def case():
    program = Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    old = (program, "job", "results", *RUN, "--archive-every=1000", "--json")
    Process(*old, "--steps=10", SLURM_JOB_ID="76").finish()
    killed = Process(*old, ENDLESS, SLURM_JOB_ID="77")
    wait_for("saves that have no archive", lambda: killed.told() >= latest() + 30)
    cut_power()
    halo("migrate", "results", *([] if CONTROL else ["network"]))
    confirmed = {saved["step"]: saved["digest"] for saved in killed.events("saved")}
    for saved in run_job(*RUN, f"--steps={killed.told() + 100}").events("saved"):
        if confirmed.get(saved["step"], saved["digest"]) != saved["digest"]:
            return f"BUG: step {saved['step']} was confirmed and is on the disks, but now has another digest"
    return "ok: no confirmed step has been taken back"


main(case)
