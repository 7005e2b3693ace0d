"""While the second job of a chain runs, and before its first archive, `latest` is removed, as cluster.md
says to do for the next job to start anew. The job ends with 0, and its archives silently lack all rows of
the first job.

Class: wrong answer
Promise: P97
"""

import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, archives, halo, main, run_job, start_job, table, wait_for


def case():
    record = "--frames=every=10,sample=0.05"
    run_job(*JUMPERS, "--steps=40", record)
    job = start_job(ENDLESS, "--save-every=0")
    wait_for("the submission", lambda: job.events("submitted"))
    if not CONTROL:
        Path("results/latest").unlink()
    time.sleep(1)
    if job.signal().finish(None).code != 0:
        return "ok: the job has failed: " + job.last_words
    last = archives()[-1]
    halo("reference", *JUMPERS, f"--steps={last}", record, "--record-to=reference")
    got, right = table(f"results/step-{last}", "frames"), table("reference", "frames")
    if got in (None, right):
        return "ok: no rows are silently missing"
    return f"BUG: step-{last} has {len(got) - 1} of {len(right) - 1} rows, and all exits are 0"


main(case)
