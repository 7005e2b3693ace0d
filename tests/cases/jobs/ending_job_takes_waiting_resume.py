"""On `halo job --cluster-only`, a `halo resume` waits for its run's archive while the job begins to end; it
is then accepted, and its run is stopped at once.

Class: lesser
Promise: cluster.md: "no work is taken once the job is ending"

The control gives the command just after the job has begun to end.
"""

import signal

from _jobs import CONTROL, HALO, Process, halo, main, paced, start_job, wait_for

CLUSTER = ("--cluster=results/cluster.toml", "--json")


def case():
    halo("compile", paced(0)[0], "--out=paced.so")
    job = start_job("--cluster-only")
    wait_for("the cluster", lambda: job.output)
    job.signal(signal.SIGSTOP)  # It falls behind with its archives.
    first = halo("submit", *CLUSTER, *paced(10, "paced.so"), "--steps=10", "--watch")
    halo("submit", *CLUSTER, "paced.so", "--seed=2", "--steps=80", "--keep-every=1", "--watch")
    words = (HALO, "resume", *CLUSTER, "--run", first.events("submitted")[0]["run"], "--steps=100000")
    if not CONTROL:
        resume = Process(*words)
        wait_for("the resume to wait", lambda: resume.errors)
    job.signal(signal.SIGINT).signal(signal.SIGCONT)
    if CONTROL:
        wait_for("the job's word", lambda: job.errors)
        resume = Process(*words)
    job.finish(None)
    return "BUG: the job was ending, and the resume exits with 0" if resume.code == 0 else "ok: not taken"


main(case)
