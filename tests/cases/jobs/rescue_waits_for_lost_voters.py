"""A job is killed, and one of its three machines is gone for good; the commands of RESCUE.txt fetch nothing,
though the other two have a copy of each file.

Class: broken promise
Promise: cluster.md: the commands of RESCUE.txt fetch the last step
"""

import os

from _jobs import CONTROL, cut_power, held_by, main, rescue, start_job_to_kill


def case():
    _, told = start_job_to_kill()
    cut_power()
    os.environ["ABSENT"] = "" if CONTROL else "127.0.0.2"
    last = rescue("results/job-1-0/RESCUE.txt", "rescued")
    if last.code == 0 and held_by("rescued")[0] >= told:
        return "ok: the last step is fetched"
    return f"BUG: step {told} is not fetched: {last.last_words}"


main(case)
