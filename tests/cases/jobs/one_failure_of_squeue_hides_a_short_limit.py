"""squeue fails once, at the start of a job whose limit is under five minutes (a stand-in does that); the job
does not ask again, and is killed without its last archive.

Class: broken promise
Promise: P48 (a Slurm job archives before its time limit)
"""

import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, add_tool, cut_power, latest, main, need, start_job


def case():
    end = int(time.time()) + 55
    add_tool(
        "squeue",
        f"""rm busy 2>/dev/null && {{ echo 'Socket timed out' >&2; exit 1; }}
left=$(({end} - $(date +%s))); printf '%s 0:%02d 1:00\\n' $SLURM_JOB_ID $((left > 0 ? left : 0))""",
    )
    if not CONTROL:
        Path("busy").touch()
    job = start_job(*JUMPERS, ENDLESS, "--save-every=100")
    job.ends(end - time.time())
    cut_power()
    need(job.told() > 0, f"no step was saved: {job.last_words}")
    if (latest() or 0) >= job.told():
        return f"ok: step {latest()} was archived in time"
    return f"BUG: the job ran into its time limit with step {job.told()} told and `latest` at {latest()}"


main(case)
