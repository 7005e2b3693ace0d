"""`halo job-rescue` is given the folder of a job that is still running, which has a RESCUE.txt as every job's
does; without a word, it stops that job's run, and the job ends and gives up its machines.

Class: broken promise (a regression: it used to archive the last saved step, and leave the run alone)
Promise: P27, P35
Cause: bring_to_rest (job_rescue.cpp) stops every active run, and does not ask whether the job is alive.
"""

from pathlib import Path

from _jobs import CONTROL, ENDLESS, halo, latest, main, paced, start_job, wait_for, within


def case():
    job = start_job(*paced(20), ENDLESS, "--save-every=20")
    wait_for("an archive", latest)
    (note,) = Path("results").glob("job-*/RESCUE.txt")
    if not CONTROL:
        halo("job-rescue", note.parent, "--out=rescued", code=None)
    told = job.told()
    within(60, lambda: job.code is not None or job.told() > told + 100)
    if job.code is not None:
        return f"BUG: the job has ended with code {job.code}: {job.last_words}"
    return "ok: the job goes on"


main(case)
