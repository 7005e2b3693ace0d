"""The second job of a chain of release 0.2.0 is killed. This release's `halo job-rescue` fetches its last
step with exit 0 and no warning, but without the first job's rows. So every later job ends with 0 and a
`latest` that lacks them, although the first job's archive is in the same folder. A reader does refuse.

Class: lost data
Promise: P97; recording.md: "`latest` is all you need to keep"
"""

import os
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    HALO,
    JUMPERS,
    Process,
    cut_power,
    halo,
    held_by,
    latest,
    main,
    run_job,
    set_machines,
    table,
    wait_for,
)


def case():
    set_machines(2)
    words = (*JUMPERS, "--frames=every=10,sample=0.05")
    old = (
        HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo"),
        "job",
        "results",
        *words,
        "--save-every=20",
        "--json",
    )
    Process(*old, "--steps=40", SLURM_JOB_ID="76").finish()
    job = Process(*old, ENDLESS, SLURM_JOB_ID="77")
    wait_for("a save after an archive", lambda: "Archived step" in job.errors and job.told() > latest() > 40)
    cut_power()
    nodes = Process("srun", HALO, "job-node", "results/job-77-0", "--scratch", os.environ["HALO_SCRATCH"])
    halo("stop", "results/job-77-0/cluster.toml")
    halo("job-rescue", "results/job-77-0", "--out=rescued")
    nodes.signal().ends(20)
    step = held_by("rescued")[0]
    Path("rescued").rename(f"results/step-{step}")
    Path("results/latest").unlink()
    Path("results/latest").symlink_to(f"step-{step}")
    run_job(f"--steps={step + 20}")
    halo("reference", *words, f"--steps={step + 20}", "--record-to=reference")
    if table("results/latest", "frames") == table("reference", "frames"):
        return "ok: `latest` has all rows"
    return "BUG: the rescue and the next job ended with 0, but `latest` lacks the first job's rows"


main(case)
