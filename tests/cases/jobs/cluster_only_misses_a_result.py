"""On `halo job --cluster-only`, runs are submitted one after another with `--watch --forget-earlier`; their
results get no archive, and the job ends with 0.

Class: broken promise
Promise: cluster.md: "Each run is archived as above", which includes "The step that was reached, when the run
  ends"; P78
"""

import signal
from pathlib import Path

from _jobs import CONTROL, archives, halo, main, start_job, wait_for


def case():
    job = start_job("--cluster-only")
    wait_for("the cluster", lambda: "Give clients" in job.output or Path("results/RESCUE.txt").exists())
    runs = []
    for seed in range(1, 7):
        words = ("jumpers", f"--seed={seed}", "--set=side=12", "--steps=10", "--cluster=results/cluster.toml")
        client = halo("submit", *words, "--watch", "--json", *([] if CONTROL else ["--forget-earlier"]))
        runs.append(client.events("submitted")[0]["run"])
    job.signal(signal.SIGINT).finish(None)
    missing = [run for run in runs if 10 not in archives(f"results/run-{run}")]
    if not missing:
        return "ok: each run's result has an archive"
    return (
        f"BUG: {len(missing)} of 6 finished runs have no archive; the job ended with {job.code}, and "
        f"the nodes' data is gone"
    )


main(case)
