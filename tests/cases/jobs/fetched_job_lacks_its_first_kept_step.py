"""A chain's first job keeps step 0, and its folder is full. The next job fetches the other steps, and says
that the run is done, with exit code 0. Step 0 never gets its archive, though a spare one has it.

Class: broken promise
Promise: cluster.md: every step of --keep is archived, and "`latest` never passes one that has no archive"
Cause: LeftSteps (left_steps.cpp) takes the run's first step for linked, also if there is no `latest`.
"""

import subprocess
from pathlib import Path

from _jobs import CONTROL, archives, main, run_job

WORDS = ("spheres", "--seed=1", "--set=side=36", "--steps=3", "--keep=0,1")


def case():
    Path("results").mkdir()
    size = "1g" if CONTROL else "400k"
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", "results"], check=True)
    run_job(*WORDS, "--archive-patience=1", code=0 if CONTROL else 1)
    subprocess.run(["mount", "-o", "remount,size=1g", "results"], check=True)
    run_job(*WORDS)
    if archives() != [0, 1, 3]:
        return f"BUG: the chain is done, with archives of only the steps {archives()}"
    return "ok: every kept step has its archive"


main(case)
