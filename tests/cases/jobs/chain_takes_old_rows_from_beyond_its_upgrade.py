"""A chain of 0.2.0 has reached step 30. The user links `latest` to its kept step 10, and goes on from there
with this release, which gives other results. The files of the rows after step 10 then go missing. The next
job fills the gap from step-30 of 0.2.0, and ends with 0.

Class: wrong answer
Promise: P16, P97
"""

import os
from pathlib import Path

from _jobs import CONTROL, HALO, HERE, Process, exported, main, need, run_job, set_machines, table


def case():
    set_machines(1)
    Path("own.cpp").write_text((HERE.parents[2] / "models/network/network.cpp").read_text())
    run = ("own.cpp", "--seed=3", "--set=neurons=20", "--frames=every=10")
    old = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    Process(old, "job", "results", *run, "--steps=30", "--keep=10", SLURM_JOB_ID="77").finish()
    Path("results/latest").unlink()
    Path("results/latest").symlink_to("step-10")
    run_job(*run, "--steps=25")
    right = table("results/latest", "frames")
    need(right and (CONTROL or set(right) - set(table("results/step-30", "frames"))), "the rows are equal")
    for path in Path("results/latest").glob("vault/*/r*.piece"):
        path.unlink()
    job = run_job(*run, "--steps=26", code=None)
    if foreign := set(table("results/latest", "frames") or []) - set(right):
        return f"BUG: the job ended with {job.code}, and {len(foreign)} rows are another run's"
    early = exported("results/latest", "--table=frames", "--format=csv", "--last-step=10")
    if not early or early != right[: len(early)]:
        return "BUG: the rows up to step 10, which the archives of 0.2.0 have, are lost"
    return "ok: `latest` has the rows of 0.2.0 only up to the upgrade"


main(case)
