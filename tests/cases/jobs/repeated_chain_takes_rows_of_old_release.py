"""A chain of 0.2.0 is repeated with this release, which mends its results, by removing `latest`. One file of
the new chain's rows then goes missing. The next job fills the gap from the archive of 0.2.0, and ends with 0,
so `latest` has rows of a run with other results.

Class: wrong answer
Promise: P16, P97
"""

import os
from pathlib import Path

from _jobs import CONTROL, HALO, HERE, Process, halo, main, run_job, set_machines, table


def case():
    set_machines(1)
    Path("own.cpp").write_text((HERE.parents[2] / "models/network/network.cpp").read_text())
    run = ("own.cpp", "--seed=3", "--set=neurons=20", "--frames=every=10")
    old = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    Process(old, "job", "results", *run, "--steps=30", SLURM_JOB_ID="77").finish()
    Path("results/latest").unlink()
    run_job(*run, "--steps=30")
    min(Path("results/latest").glob("vault/*/r*.piece")).unlink()
    job = run_job(*run, "--steps=40", code=None)
    halo("reference", *run, "--steps=40", "--record-to=reference")
    rows = table("results/latest", "frames") or []
    if foreign := set(rows) - set(table("reference", "frames")):
        return f"BUG: the job ended with {job.code}, and {len(foreign)} of {len(rows)} rows are another run's"
    return "ok: `latest` gives no rows of another run"


main(case)
