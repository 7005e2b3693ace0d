"""On `halo job --cluster-only`, a run ends at step 20 and is archived; `halo resume --steps 40` takes it
further, and the job deletes the archive of step 20. A chain of jobs keeps such an archive.

Class: lost data
Promise: cluster.md, "What is archived": only periodic archives are deleted, and not "The step that was
  reached, when the run ends, is stopped or fails"; "Each run is archived as above"
"""

import signal
import time
from pathlib import Path

from _jobs import CONTROL, JUMPERS, archives, halo, main, start_job, wait_for


def case():
    job = start_job("--cluster-only")
    wait_for("the cluster", lambda: Path("results/RESCUE.txt").exists())
    cluster = "--cluster=results/cluster.toml"
    run = halo("submit", *JUMPERS, "--steps=20", cluster, "--watch", "--json").events("submitted")[0]["run"]
    folder = f"results/run-{run}"
    wait_for("the archive of the result", lambda: 20 in archives(folder))
    time.sleep(5)
    if not CONTROL:
        halo("resume", cluster, "--steps=40", "--watch")
    job.signal(signal.SIGINT).finish(None)
    if 20 in archives(folder):
        return f"ok: the archives are {archives(folder)}"
    return (
        f"BUG: the archive of step 20, at which the run had ended, was deleted; {archives(folder)} are left"
    )


main(case)
