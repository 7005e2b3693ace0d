"""A job's nodes lose their saves and the model while its last archive is still to be written; it does not go
on from its earlier archive, as it does some steps sooner, but tries the lost step for all its patience
and fails.

Class: broken promise
Promise: P86
"""

import subprocess
from pathlib import Path

from _jobs import CONTROL, latest, lose, main, paced, start_job, wait_for


def case():
    job = start_job(
        *paced(50), "--steps=200", "--save-every=20", "--archive-every=1000", "--archive-patience=70"
    )
    wait_for("an archive", latest)
    # The last archive is delayed, as a large one is.
    drafts = Path("results/job-1-0/drafts")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", drafts], check=True)
    if CONTROL:
        wait_for("step 140", lambda: job.told() >= 140)
    else:
        wait_for("the last archive", lambda: job.told() == 200 and "archive has failed" in job.errors)
    lose("*/vault/*/*")
    subprocess.run(["umount", drafts], check=True)
    if not job.ends(170):
        return f"BUG: the job has not ended after 170 s, and `latest` is {latest()}"
    if job.code == 0 and latest() == 200:
        return "ok: the run has finished"
    return f"BUG: the job did not fall back; it ended with {job.code}, and `latest` is step {latest()} of 200"


main(case)
