"""The nodes of a chain's second job lose every copy of a kept step that has no archive yet, and of their
first state; the run steps on, but the job archives nothing more, later kept steps included, and does not
fall back on `latest`, from which it could recompute that step.

Class: broken promise
Promise: P14, P17, P78; cluster.md: the newest save is archived periodically
"""

import subprocess
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    archives,
    latest,
    lose,
    main,
    need,
    paced,
    run_job,
    start_job,
    wait_for,
    within,
)


def case():
    words = (*paced(50), "--save-every=20", "--keep=200,400", "--archive-every=5")
    run_job(*words, "--steps=100")
    job = start_job(*words, ENDLESS)
    wait_for("an archive", lambda: latest() > 100)
    # Step 200 is not archived at once, since the results' file system takes nothing for some seconds.
    drafts = Path("results/job-2-0/drafts")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", drafts], check=True)
    wait_for("step 260", lambda: job.told() >= 260)
    need(200 not in archives(), "step 200 was archived too soon")
    need(lose("*/vault/*/200-*.piece", *([] if CONTROL else ["*/vault/*/100-*.piece"])), "no file was lost")
    subprocess.run(["umount", drafts], check=True)
    if within(130, lambda: max(archives()) >= 400):
        return f"ok: {archives()} are archived"
    return (
        f"BUG: 130 s later the job has told step {job.told()}, but its archives are {archives()}: "
        f"{job.last_words}"
    )


main(case)
