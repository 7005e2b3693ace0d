"""A job's own process hangs while its nodes go on saving, and the job is then killed. The next job fetches
those steps and goes on from the last, so no job of the chain ever announces them, or tells their ledger rows
and observables. Release 0.2.0 computed and told them.

Class: broken promise
Promise: P2, P22
"""

import signal

from _jobs import CONTROL, ENDLESS, HALO, Process, cut_power, main, paced, run_job, start_job, wait_for


def case():
    run = (*paced(20), "--save-every=10")
    first = start_job(*run, ENDLESS)
    wait_for("a saved step", lambda: first.told() >= 20)
    watch = Process(HALO, "watch", "results/job-1-0/cluster.toml", "--json")
    if CONTROL:
        first.signal().finish()
    else:
        first.signal(signal.SIGSTOP)
        wait_for("further saves", lambda: watch.told() >= first.told() + 30)
        cut_power()
    steps = max(first.told(), watch.told()) + 50
    second = run_job(*run, f"--steps={steps}")
    told = {
        row["step"] for job in (first, second) for saved in job.events("saved") for row in saved["ledger"]
    }
    if untold := set(range(1, steps + 1)) - told:
        return f"BUG: the chain is done, but no job has told of the steps {min(untold)} to {max(untold)}"
    return "ok: the jobs have told every step"


main(case)
