"""A script submits runs one after another to `halo job --cluster-only`. At the time limit the job stops the
active one, so the script submits the next, which is accepted and told `done` while the last archive is
written. The job ends with 0, and deletes it unarchived.

Class: lost data
Promise: P78 (the nodes' data is deleted only when the last saved step and all kept steps are archived), P11,
  P12
"""

import os
from pathlib import Path

from _jobs import CONTROL, ENDLESS, HALO, Process, archives, halo, main, start_job, wait_for


def case():
    job = start_job("--cluster-only")
    wait_for("the cluster", lambda: Path("results/RESCUE.txt").exists())
    cluster = ("--cluster=results/cluster.toml", "--watch", "--json", "--timeout=10")

    def submit_short_runs(most):
        """As the next lines of a user's script do."""
        for seed in range(most):
            client = halo(
                "submit", "jumpers", f"--seed={seed}", "--set=side=12", "--steps=5", *cluster, code=None
            )
            if client.code != 0:
                return
            yield client.events("submitted")[0]["run"]

    done = list(submit_short_runs(3)) if CONTROL else []
    large = Process(
        HALO, "submit", "jumpers", "--seed=1", "--set=side=90", ENDLESS, "--save-every=0", *cluster
    )
    wait_for("a step", lambda: large.events("progress"))
    job.signal()
    large.finish(1)
    done += [] if CONTROL else submit_short_runs(100)
    job.finish(None)
    lost = [run for run in done if 5 not in archives(f"results/run-{run}")]
    if not lost or job.code != 0 and os.listdir("scratch"):
        return f"ok: all {len(done)} confirmed results have an archive, or are still with the nodes"
    return (
        f"BUG: {len(lost)} of {len(done)} runs that were told `done` have no archive; the job ended "
        f"with {job.code}, and deleted the nodes' data"
    )


main(case)
