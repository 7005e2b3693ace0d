"""A killed job's tasks hand in their copies of its last step, which fill the folder, and the site wipes the
scratch disks. The next job has no room for that step's archive, so it deletes those copies, the only ones,
and goes back behind the step. To drop the second copy of each file would have made the room.

Class: lost data
Promise: P11 (no rollback goes behind a confirmed step while a copy of each shard exists), P78
Cause: fetch_left_steps (left_steps.cpp) deletes `left/` also if nothing could be archived from it.
"""

import shutil
import signal
import subprocess
from pathlib import Path

from _jobs import CONTROL, ENDLESS, latest, main, need, processes, start_job, wait_for

WORDS = ("jumpers", "--seed=1", "--set=side=24", "--set=jump=5", ENDLESS, "--save-every=20")


def case():
    Path("results").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "none", "results"], check=True)
    job = start_job(*WORDS, "--archive-every=1000", "--nodes=3")
    wait_for("saves after an archive", lambda: latest() and job.told() > latest() + 40)
    told = job.told()
    job.signal(signal.SIGKILL)
    wait_for("the tasks to end", lambda: not processes("job-node"))
    for data in Path("scratch").iterdir():
        shutil.rmtree(data)
    need(copies := list(Path("results").glob("job-*/left/*/vault/*/[0-9]*.piece")), "nothing was handed in")
    if not CONTROL:
        size = shutil.disk_usage("results").used + 100_000
        subprocess.run(["mount", "-o", f"remount,size={size}", "results"], check=True)

    job = start_job(*WORDS)
    wait_for("a run, or the job's end", lambda: job.events("submitted") or job.code is not None)
    if latest() < told and not any(copy.exists() for copy in copies):
        return f"BUG: step {told} was confirmed; its only copies are deleted, and latest is {latest()}"
    return "ok: the confirmed step is archived, or its copies are still there"


main(case)
