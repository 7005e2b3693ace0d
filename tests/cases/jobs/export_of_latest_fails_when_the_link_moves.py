"""`halo export RESULTS/latest --table frames` fails midway, saying that rows have no copy, if a job moves
`latest` meanwhile, although the archive that it began with is still there and whole.

Class: broken promise
Promise: P84 (earlier archives stay whole), P94 (a reader gets all rows); recipes.md: `latest` "opens as a run
  does"
"""

import subprocess

from _jobs import CONTROL, HALO, JUMPERS, held_by, main, need, run_job


def case():
    words = (*JUMPERS, "--frames=every=2", "--save-every=4")
    run_job(*words, "--steps=200")
    source = "results/step-200" if CONTROL else "results/latest"
    export = subprocess.Popen(
        [HALO, "export", source, "--table=frames", "--format=csv", "--fields=position", "--out=/dev/stdout"],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    )
    need(export.stdout.readline(), "the export did not begin")
    run_job(*words, "--steps=204")  # while the export's reader takes its time
    rows = sum(1 for _ in export.stdout)
    errors = export.stderr.read().decode().strip()
    need(held_by("results/step-200"), "the archive is not whole")
    if export.wait() == 0:
        return f"ok: {rows} rows"
    return (
        f"BUG: step-200 is whole, but its export ended with {export.returncode} after {rows} rows: {errors}"
    )


main(case)
