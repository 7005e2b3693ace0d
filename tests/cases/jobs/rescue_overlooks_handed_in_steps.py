"""A job is killed, its tasks hand in its last step, and the site wipes the scratch disks. The commands of
RESCUE.txt then wait for ever, for a run that "the metadata lacks", though the job's folder has that step.

Class: hang
Promise: cluster.md: "Its commands fetch the last step", and "give `halo cluster recover` themselves"
Cause: bring_to_rest (job_rescue.cpp) recovers once, and then waits without limit for a second `recover` to
  give the run up. Neither job-node nor job-rescue reads `left/`, and RESCUE.txt does not name it.
"""

import shutil
import signal
from pathlib import Path

from _jobs import CONTROL, HALO, Process, held_by, main, need, processes, start_job_to_kill, wait_for


def case():
    job, told = start_job_to_kill()
    job.signal(signal.SIGKILL)
    wait_for("the tasks to end", lambda: not processes("job-node"))
    need(list(Path("results").glob("job-*/left/*/vault/*/[0-9]*.piece")), "nothing was handed in")
    for data in [] if CONTROL else Path("scratch").iterdir():
        shutil.rmtree(data)
    Process("srun", HALO, "job-node", "results/job-1-0", "--scratch", Path("scratch").absolute())
    rescue = Process(HALO, "job-rescue", "results/job-1-0", "--out=rescued")
    if not rescue.ends(240):
        return f"BUG: step {told} is in left/, and the rescue still waits after four minutes"
    if (held_by("rescued") or (0,))[0] < told:
        return f"BUG: step {told} is in left/, but the rescue has ended without it, with {rescue.code}"
    return "ok: the rescue has fetched the confirmed step"


main(case)
