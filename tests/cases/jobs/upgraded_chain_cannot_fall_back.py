"""A chain of 0.1.0 has a model of the user's own, which its first job of this release names. The nodes lose
their files before that job's first archive. It ends with code 1, and asks for the model that it was given.

Class: broken promise
Promise: P86 (a job whose nodes lose every saved step goes on from its archive), P76
Cause: continue_from (continuation.cpp) builds the model again from the old archive alone. It should use the
  plug-in that the job has submitted.
"""

import os
from pathlib import Path

from _jobs import CONTROL, HALO, HERE, Process, latest, lose, main, paced, start_job, wait_for, within


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that the old run had no options
    lines = (HERE / "paced.cpp").read_text().splitlines()
    Path("model.cpp").write_text("\n".join(line for line in lines if "spikes" not in line))
    words = paced(20, "model.cpp")
    old = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "ae355da/build/bin/halo")
    Process(old, "run", *words, "--steps=5", "--threads=1", "--dir=run").finish()
    Path("results").mkdir()
    Process(old, "archive", "run", "--out=results/step-5").finish()
    Path("results/latest").symlink_to("step-5")

    job = start_job(*words, "--steps=500", "--save-every=0")
    wait_for("the run", lambda: job.events("submitted"), 150)
    lose("*/vault/*/*")
    within(200, lambda: job.code is not None)
    if job.code == 0 and latest() == 500:
        return "ok: the job has gone on from its archive"
    why = next((line for line in job.errors.splitlines() if line.startswith("halo:")), job.last_words)
    return f"BUG: the job ended with {job.code} at step {latest()} of 500: {why}"


main(case)
