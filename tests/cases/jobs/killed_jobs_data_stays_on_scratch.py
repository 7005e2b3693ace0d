"""A job is killed, and the next archives all that it had saved; its data still stays on the scratch disks.

Class: broken promise
Promise: P78 (and no data may go while a kept step lacks a sound archive)
"""

import shutil
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    cut_power,
    latest,
    main,
    paced,
    run_job,
    set_machines,
    start_job,
    stored,
    wait_for,
)


def left():
    return len(list(Path("scratch").iterdir())), Path("results/job-1-0/RESCUE.txt").exists()


def case():
    words = (*paced(20), "--save-every=20", "--keep=10", "--archive-every=1000")
    job = start_job(*words, ENDLESS, "--nodes=3")
    wait_for("saves after an archive", lambda: latest() and job.told() > latest() + 20)
    if CONTROL:
        job.signal().finish()
        return "BUG: data stays" if left() != (0, False) else "ok: no data stays"
    cut_power()
    last = stored()

    set_machines(2)
    run_job(*words, f"--steps={last + 1}")
    if left() != (1, True):
        return f"BUG: after a job on two of its three machines, data folders and RESCUE.txt are {left()}"
    set_machines(3)
    shutil.move("results/step-10", "aside")
    run_job(*words, f"--steps={last + 1}")
    if left() != (1, True):
        return "BUG: data has gone, though its kept step has no archive"
    shutil.move("aside", "results/step-10")
    run_job(*words, f"--steps={last + 1}")
    return "ok: the data has gone" if left() == (0, False) else f"BUG: there is still {left()}"


main(case)
