"""A job's nodes lose their files before its first archive, so it begins the run again; before the new run
has saved, it gives up "since it cannot write any archive", though the folder takes archives.

Class: broken promise
Promise: P86, P35
"""

import subprocess
from pathlib import Path

from _jobs import CONTROL, latest, lose, main, need, paced, start_job, wait_for


def case():
    job = start_job(*paced(100), "--steps=360", "--save-every=350", "--archive-patience=80")
    # The first archive fails once, since the results' file system takes none for a moment.
    drafts = Path("results/job-1-0/drafts")
    wait_for("the run", lambda: job.events("submitted"))
    drafts.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", drafts], check=True)
    wait_for("the first save", lambda: job.told() >= 350)
    if not CONTROL:
        lose("*/vault/*/*")
    wait_for("an archive to fail", lambda: "archive has failed" in job.errors)
    subprocess.run(["umount", drafts], check=True)
    job.finish(None, 200)
    if job.code == 0 and latest() == 360:
        return "ok: the run has finished"
    need(job.events("recovery"), job.last_words)
    why = next((line for line in job.errors.splitlines() if "cannot write any" in line), job.last_words)
    return (
        f"BUG: the job began the run again, and then ended with {job.code} at step {latest()} of 360: {why}"
    )


main(case)
