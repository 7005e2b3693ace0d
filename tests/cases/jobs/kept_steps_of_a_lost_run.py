"""After a fallback, a job still tries to archive a kept step that only the lost run had reached. It makes no
periodic archive meanwhile, and at its time limit it tries for all its patience, ends with 1 and leaves
the nodes' data.

Class: broken promise
Promise: P86, P48; cluster.md: near the time limit a job "Saves, archives, and ends with code 0"
"""

import os
import subprocess
from pathlib import Path

from _jobs import CONTROL, ENDLESS, latest, lose, main, paced, start_job, wait_for


def case():
    keep = [] if CONTROL else ["--keep=250"]
    job = start_job(
        *paced(100), ENDLESS, "--save-every=20", *keep, "--archive-every=1000", "--archive-patience=15"
    )
    wait_for("an archive", latest)
    # For a while, the results' file system takes no archive.
    drafts = Path("results/job-1-0/drafts")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", drafts], check=True)
    wait_for("step 300", lambda: job.told() >= 300)
    lose("*/vault/*/*.piece")
    wait_for(
        "the fallback", lambda: any("archive" in event["reason"] for event in job.events("recovery")), 120
    )
    subprocess.run(["umount", drafts], check=True)
    before = len(job.events("progress"))
    wait_for(
        "new steps",
        lambda: any(latest() + 30 < event["step"] < 250 for event in job.events("progress")[before:]),
    )
    job.signal().finish(None)
    if job.code == 0 and not os.listdir("scratch"):
        return f"ok: the job ended with 0 at step {latest()}"
    why = next((line for line in job.errors.splitlines() if "not all steps" in line), job.last_words)
    return (
        f"BUG: at its time limit the job archived step {latest()}, tried on, and ended with {job.code}: {why}"
    )


main(case)
