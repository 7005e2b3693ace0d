"""A chain of 0.2.0 has a job up to step 20, and one for the rest, which is killed. Its user upgrades,
mends the model, removes `latest`, and gives both jobs again. The second fetches the killed job's steps, and
goes on with the old model, with exit code 0.

Class: wrong answer
Promise: P1, P78; cluster.md: "remove it to start anew"
Cause: as in new_chain_takes_steps_of_an_edited_model.py. To ask only that the killed job be of an earlier
  release would not mend this form.
"""

import os
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    HERE,
    Process,
    cut_power,
    latest,
    main,
    paced,
    reference,
    run_job,
    wait_for,
)

WORDS = paced(5, "model.cpp")


def write_model(treated_speed):
    text = (HERE / "paced.cpp").read_text()
    Path("model.cpp").write_text(text.replace("(speed)", f"(self.step() < 20 ? speed : {treated_speed})"))


def case():
    old = (Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo"), "job", "results", *WORDS, "--json")
    write_model(0.1)
    Process(*old, "--steps=20", SLURM_JOB_ID="76").finish()
    job = Process(*old, ENDLESS, "--save-every=20", "--archive-every=1000", SLURM_JOB_ID="77")
    wait_for("saves after an archive", lambda: job.told() > latest() > 20)
    job.signal().finish() if CONTROL else cut_power()
    steps = f"--steps={job.told() + 200}"

    write_model(0.2)
    Path("results/latest").unlink()
    run_job(*WORDS, "--steps=20")
    (done,) = run_job(steps).events("done")
    if (done["step"], done["digest"]) != reference(*WORDS, steps):
        return f"BUG: the new chain is done at step {done['step']}, and not with its model's result"
    return "ok: the new chain has its own model's result"


main(case)
