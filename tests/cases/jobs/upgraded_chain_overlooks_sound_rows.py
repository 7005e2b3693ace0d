"""An earlier release ran two jobs of a chain, and one file of the first job's rows goes missing from
`latest`. The first job's own archive, in the same folder, still has it. The next job, of this release,
lists those rows as lost, says that no archive has a sound copy, and ends with 1, as do all later jobs.
Without the upgrade it finds them.

Class: broken promise
Promise: P97; recording.md: only rows with "no sound copy in any of the folder's archives are listed as lost"
"""

import os
from pathlib import Path

from _jobs import CONTROL, HALO, JUMPERS, Process, halo, main, need, run_job, set_machines, table


def case():
    set_machines(2)
    old, words = (
        HALO if CONTROL else Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo"),
        (*JUMPERS, "--frames=every=5,sample=0.05"),
    )
    for steps in (20, 40):
        Process(
            old, "job", "results", *words, f"--steps={steps}", "--save-every=10", SLURM_JOB_ID=f"9{steps}"
        ).finish()
    first = {path.stat().st_ino for path in Path("results/step-20").rglob("*.piece")}
    shared = [path for path in Path("results/step-40").rglob("*.piece") if path.stat().st_ino in first]
    need(shared, "the archives share no file")
    max(shared, key=lambda path: path.stat().st_size).unlink()
    need(table("results/step-20", "frames"), "the first archive is not sound")
    job = run_job("--steps=60", code=None)
    halo("reference", *words, "--steps=60", "--record-to=reference")
    if table("results/latest", "frames") == table("reference", "frames"):
        return "ok: `latest` has all rows"
    return f"BUG: step-20 has the rows, but the job ended with {job.code}: {job.last_words}"


main(case)
