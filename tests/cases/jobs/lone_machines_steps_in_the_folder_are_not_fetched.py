"""A job has one machine, whose scratch folder is in memory, so its data is in the job's own folder. It is
killed. The next job, on another machine, does not fetch the steps that lie there, and computes them again.

Class: broken promise (confirmed steps are computed again)
Promise: P11; cluster.md: the job's own folder "counts as shared storage", from which the next job fetches
Cause: JobFolder::is_shared (job_folder.cpp) is false for one machine unless halo knows the file system as
  shared, so the node has a folder of its own there. gather_files (left_steps.cpp) reads only the common one.
"""

import subprocess
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    JUMPERS,
    add_tool,
    cut_power,
    goes_on_from,
    latest,
    main,
    noted,
    run_job,
    set_machines,
    start_job,
    wait_for,
)


def case():
    subprocess.run(["mount", "-t", "tmpfs", "none", "scratch"], check=True)
    set_machines(2 if CONTROL else 1)
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20", "--archive-every=1000")
    wait_for("saves after an archive", lambda: latest() and job.told() > latest() + 40)
    cut_power()
    add_tool("scontrol", "echo 127.0.0.9")
    verdict = goes_on_from(job.told(), noted())
    run_job(*JUMPERS, f"--steps={latest() + 200}")
    if verdict.startswith("ok") and list(Path("results/job-1-0").glob("halo-*")):
        return "BUG: the killed job's data stays, though it is archived"
    return verdict


main(case)
