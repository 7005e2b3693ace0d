"""With SQUEUE_PARTITION (or another of squeue's filters) in the user's environment, a job never learns its
time limit, says nothing, and is killed with its steps unarchived. The stand-in for squeue applies that
filter.

Class: broken promise
Promise: P48 (a Slurm job archives before its time limit)
"""

import time

from _jobs import CONTROL, ENDLESS, JUMPERS, add_tool, archives, cut_power, latest, main, need, start_job


def case():
    # As squeue does, this applies the filters of the environment on top of --jobs. The job is in `batch`.
    end = int(time.time()) + 50
    add_tool(
        "squeue",
        f"""[[ -z $SQUEUE_PARTITION || $SQUEUE_PARTITION == batch || " $* " =~ \\ (-p|--partition) ]] ||
  exit 0
left=$(({end} - $(date +%s))); printf '%s 0:%02d 1:00\\n' $SLURM_JOB_ID $((left > 0 ? left : 0))""",
    )
    job = start_job(*JUMPERS, ENDLESS, "--save-every=0", **({} if CONTROL else {"SQUEUE_PARTITION": "gpu"}))
    ended = job.ends(end - time.time())
    reached = max((event["step"] for event in job.events("progress")), default=0)
    cut_power()
    need(reached > 0, f"no step was made: {job.last_words}")
    if ended and job.code == 0 and latest():
        return f"ok: step {latest()} was archived in time"
    return (
        f"BUG: the job ran into its time limit at step {reached}, with the archives {archives()} and no "
        f"warning"
    )


main(case)
