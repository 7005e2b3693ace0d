"""A job is given --nodes for all four of its machines, and one never starts its node; it makes no step.

Class: hang or crash
Promise: P48; cluster.md: a job goes on if a machine is lost, "also before its node has started"
"""

from _jobs import CONTROL, JUMPERS, held_by, main, reference, set_machines, start_job


def case():
    absent = "" if CONTROL else set_machines(4)[-1]
    set_machines(4)
    job = start_job(*JUMPERS, "--steps=10", "--nodes=4", "--timeout=20", ABSENT=absent)
    if job.ends(200) and job.code == 0 and held_by("results/latest") == reference(*JUMPERS, "--steps=10"):
        return "ok: the job has done its run"
    return f"BUG: the job has not done its run: {job.last_words}"


main(case)
