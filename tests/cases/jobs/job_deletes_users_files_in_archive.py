"""A user goes into a running job's `latest`, and makes an export and a branch there. When the job replaces
that periodic archive it deletes the whole folder, with the user's export and the branch's run, and says
nothing.

Class: lost data
Promise: P45 ("No command overwrites or deletes a user's file, or a run, unasked"); P127
"""

from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, halo, latest, main, start_job, wait_for


def case():
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20", "--archive-every=1000")
    wait_for("an archive", lambda: "Archived step" in job.errors)
    place = Path("results" if CONTROL else "results/latest").resolve()
    halo("export", "results/latest", "--format=csv", "--out", place / "cells.csv")
    halo(
        "run",
        "--from=results/latest",
        "--seed=2",
        f"--steps={latest() + 5}",
        "--threads=1",
        "--dir",
        place / "branch",
    )
    job.signal().finish()  # the time limit is near
    lost = [name for name in ("cells.csv", "branch") if not list(Path("results").rglob(name))]
    return (
        f"BUG: the job ended with 0, and has deleted the user's {lost}"
        if lost
        else "ok: the user's files are there"
    )


main(case)
