"""A job whose folder is full says that it has put a spare archive in the user's own folder. The user makes an
export and a branch beside it, and then makes room; the job deletes both with the spare, and ends with code 0.

Class: lost data
Promise: P45
Cause: JobCluster::give_up_data (job_cluster.cpp) removes the spare folders whole. A later job's clear_spares
  asks has_only_own_files first.
"""

import subprocess
from pathlib import Path

from _jobs import CONTROL, halo, main, start_job, wait_for


def case():
    Path("results").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400k", "none", "results"], check=True)
    job = start_job("spheres", "--seed=1", "--set=side=36", "--steps=3")
    (spare,) = wait_for("a spare archive", lambda: list(Path().glob("halo-*/run-*/step-3")))
    place = Path() if CONTROL else spare.parent
    own = [place / "cells.csv", place / "branch"]
    halo("export", spare, "--format=csv", "--out", own[0])
    halo("run", "--from", spare, "--steps=5", "--threads=1", "--dir", own[1])
    subprocess.run(["mount", "-o", "remount,size=1g", "results"], check=True)
    job.finish()
    if gone := [path.name for path in own if not path.exists()]:
        return f"BUG: the job has deleted the user's {' and '.join(gone)}"
    return "ok: the user's export and branch are still there"


main(case)
