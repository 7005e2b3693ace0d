"""Slurm's controller stops answering, so that squeue takes a minute to fail (a stand-in does that); a job
that already knows its time limit, and has had SIGUSR1, waits for squeue and is killed without its last
archive.

Class: broken promise
Promise: P48 (a Slurm job archives before its time limit), P78
"""

import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, add_tool, cut_power, latest, main, need, start_job, wait_for


def case():
    end = int(time.time()) + 50
    add_tool(
        "squeue",
        f"""[[ -e controller-down ]] && {{ sleep 60; echo 'Unable to contact slurm controller' >&2; exit 1; }}
left=$(({end} - $(date +%s))); printf '%s 0:%02d 1:00\\n' $SLURM_JOB_ID $((left > 0 ? left : 0))""",
    )
    job = start_job(*JUMPERS, ENDLESS, "--save-every=100")
    wait_for("the run", lambda: job.events("submitted"), 15)
    if not CONTROL:
        Path("controller-down").touch()
    if not job.ends(end - 20 - time.time()):
        job.signal()  # as with --signal=B:USR1@20
    job.ends(end - time.time())
    cut_power()
    need(job.told() > 0, f"no step was saved: {job.last_words}")
    if (latest() or 0) >= job.told():
        return f"ok: step {latest()} was archived in time"
    return (
        f"BUG: the job knew its limit and had its signal, yet was killed with step {job.told()} told "
        f"and `latest` at {latest()}"
    )


main(case)
