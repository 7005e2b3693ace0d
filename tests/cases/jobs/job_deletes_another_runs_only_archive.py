"""A folder's run is done. The user removes `latest` to start anew with another seed, and that job is killed
after a periodic archive. The user then links `latest` to the first run again and takes it further. That
job deletes the second run's only archive.

Class: lost data
Promise: P78, P45; cluster.md: a periodic archive "is deleted once its job has a later one"
"""

from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    JUMPERS,
    archives,
    cut_power,
    held_by,
    latest,
    main,
    need,
    run_job,
    start_job,
    wait_for,
)


def case():
    run_job(*JUMPERS, "--steps=3000")
    Path("results/latest").unlink()
    job = start_job(JUMPERS[0], "--seed=2", *JUMPERS[2:], ENDLESS, "--save-every=20", "--archive-every=1000")
    wait_for("an archive", lambda: "Archived step" in job.errors)
    cut_power()
    need(latest() < 3000, "the second run was too quick")
    other = Path("results/latest").resolve()
    if CONTROL:
        run_job(f"--steps={latest() + 10}")
    else:
        Path("results/latest").unlink()
        Path("results/latest").symlink_to("step-3000")
        run_job("--steps=3010")
    if other.exists() and held_by(other):
        return f"ok: {other.name} is there"
    return f"BUG: a job of seed 1 has deleted {other.name}, the only archive of seed 2; left are {archives()}"


main(case)
