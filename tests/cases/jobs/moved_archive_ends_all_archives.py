"""While a job that records runs, its finished archive of a kept step is moved to other storage. The job
never writes another archive, though its nodes have every row and step, and ends with 1 and no archive of
the result.

Class: broken promise
Promise: P157 ("Every kept step is archived ... and the step reached when the run ends"), P48, P84
"""

import shutil
import time

from _jobs import CONTROL, ENDLESS, JUMPERS, archives, held_by, main, start_job, wait_for


def case():
    job = start_job(
        *JUMPERS,
        ENDLESS,
        "--keep=20",
        "--save-every=0",
        "--frames=every=10,sample=0.05",
        "--archive-patience=20",
    )
    wait_for("the kept step's archive", lambda: "Archived step 20 " in job.errors)
    shutil.copytree("results/step-20", "tape")
    if not CONTROL:
        shutil.rmtree("results/step-20")
    time.sleep(2)
    job.signal().finish(None)  # the time limit is near
    later = [step for step in archives() if step > 20 and held_by(f"results/step-{step}")]
    if later and job.code == 0:
        return f"ok: step {later[-1]} is archived"
    return f"BUG: exit {job.code}, and no archive after step 20: " + next(
        line for line in job.errors.splitlines() if "archived:" in line
    )


main(case)
