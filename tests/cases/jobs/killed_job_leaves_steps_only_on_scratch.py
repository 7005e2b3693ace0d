"""A job's own process is killed, as with its first machine, and its tasks end in good order; the next job has
other machines, and goes back behind steps that were confirmed.

Class: lost data
Promise: P11
"""

import signal

from _jobs import CONTROL, add_tool, goes_on_from, main, processes, start_job_to_kill, wait_for


def case():
    job, told = start_job_to_kill()
    job.signal(signal.SIGKILL)
    wait_for("the tasks to end", lambda: not processes("job-node"))
    if not CONTROL:
        add_tool("scontrol", "seq -f 127.0.0.%g 5 7")
    return goes_on_from(told)


main(case)
