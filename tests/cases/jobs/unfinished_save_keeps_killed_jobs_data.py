"""A job is killed while it saves a kept step. Later jobs on the same machines archive that step and go far
beyond it, but all of the killed job's data stays on the scratch disks for good, and so does its RESCUE.txt.

Class: broken promise
Promise: cluster.md: the next job "deletes the earlier data on its own machines" once archives hold all of it
Cause: is_expendable (left_steps.cpp) needs any shard of a kept step beyond the run's last saved one, and
  never asks whether the chain has an archive of that step.
"""

import signal
import time
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    cut_power,
    latest,
    main,
    need,
    paced,
    run_job,
    send,
    start_job,
    stored,
    wait_for,
)

WORDS = (*paced(100), "--save-every=1", "--archive-every=1000", *([] if CONTROL else ["--keep-every=1"]))


def case():
    job = start_job(*WORDS, ENDLESS, "--nodes=3")
    wait_for("an archive", latest)
    send(signal.SIGSTOP, "etcd")  # so that the kill comes before the commit
    time.sleep(1)
    wait_for("a save that is not committed", lambda: stored() > job.told())
    cut_power()
    unsaved, data = stored(), list(Path("scratch").iterdir())
    need(job.told() < unsaved, "the save was finished")
    for more in (3, 6):
        run_job(*WORDS, f"--steps={unsaved + more}")
    if left := [folder for folder in data if folder.exists()]:
        return f"BUG: latest is {latest()}, and {len(left)} machines keep a job that came to step {unsaved}"
    return "ok: the killed job's data is deleted"


main(case)
