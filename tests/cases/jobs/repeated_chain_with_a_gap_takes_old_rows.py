"""A chain of 0.2.0 is repeated with this release, which mends its results, by removing `latest`. The user
deletes the first archive of the new chain, whose rows the second has too, and one file of those then goes
missing. The next job fills the gap from the archive of 0.2.0, and ends with 0.

Class: wrong answer
Promise: P16, P97
"""

import os
import shutil
from pathlib import Path

from _jobs import CONTROL, HALO, HERE, Process, halo, main, run_job, set_machines, table


def case():
    set_machines(1)
    Path("own.cpp").write_text((HERE.parents[2] / "models/network/network.cpp").read_text())
    run = ("own.cpp", "--seed=3", "--set=neurons=20", "--frames=every=10")
    old = HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    Process(old, "job", "results", *run, "--steps=30", SLURM_JOB_ID="77").finish()
    Path("results/latest").unlink()
    for steps in (20, 40):
        run_job(*run, f"--steps={steps}")
    shutil.rmtree("results/step-20")
    min(Path("results/latest").glob("vault/*/r*.piece")).unlink()
    job = run_job(*run, "--steps=50", code=None)
    halo("reference", *run, "--steps=50", "--record-to=reference")
    rows = table("results/latest", "frames") or []
    if foreign := set(rows) - set(table("reference", "frames")):
        return f"BUG: the job ended with {job.code}, and {len(foreign)} of {len(rows)} rows are another run's"
    return "ok: `latest` gives no rows of another run"


main(case)
