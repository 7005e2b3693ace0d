"""A second job, on other machines, waits for the folder. The first loses its own process, and its tasks hand
in its last step. The second has not waited for that: it goes back to the periodic archive, and announces
confirmed steps again. It fetches them if it starts some seconds later.

Class: broken promise (confirmed steps are computed again)
Promise: P11 (no rollback goes behind a confirmed step while a copy of each shard exists); cluster.md: "Tasks
  that outlive a killed job copy their last steps to job-ID-0/left, so that any machines will do"
Cause: fetch_left_steps (left_steps.cpp) reads `left/` once, at once. The tasks begin to fill that only when
  they have seen the same lock come free, and have ended their nodes.
"""

import signal
import time
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    JUMPERS,
    add_tool,
    main,
    need,
    noted,
    processes,
    repeated_step,
    send,
    start_job,
    start_job_to_kill,
    wait_for,
)


def case():
    job, _ = start_job_to_kill()
    add_tool("scontrol", "seq -f 127.0.0.%g 5 7")
    if not CONTROL:
        second = start_job(*JUMPERS, ENDLESS, "--save-every=20")
        wait_for("the second job to wait", lambda: second.errors)
    send(signal.SIGSTOP, "job-node")
    job.signal(signal.SIGKILL).finish(None)
    last_noted = noted()
    time.sleep(2)  # as a larger step takes to copy; without this it is a race
    send(signal.SIGCONT, "job-node")
    if CONTROL:
        wait_for("the tasks to end", lambda: not processes("job-node"))
        second = start_job(*JUMPERS, ENDLESS, "--save-every=20")
    first = repeated_step(second, job.told(), last_noted)
    second.signal().finish()
    if first is None:
        return f"ok: the second job has gone on from beyond step {job.told()}"
    need(list(Path("results").glob("job-1-0/left/*/vault/*/[0-9]*.piece")), "nothing was handed in")
    return f"BUG: step {job.told()} was confirmed and handed in, but step {first} is computed again"


main(case)
