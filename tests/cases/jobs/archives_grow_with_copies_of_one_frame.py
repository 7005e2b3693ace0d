"""A job records frames less often than it archives; each periodic archive adds one more whole copy of the
last frame, and all later archives keep them all, so `latest` grows with the job's time.

Class: broken promise
Promise: P41 (disks do not grow with the steps); cluster.md: "Allow room for three" archives; recording.md:
  "about 30 bytes for a position"
"""

import time
from pathlib import Path

from _jobs import CONTROL, ENDLESS, halo, main, need, start_job, table, wait_for


def size_of(folder):
    return sum(path.stat().st_size for path in Path(folder).resolve().rglob("*.piece"))


def case():
    words = ("jumpers", "--seed=1", "--set=side=24", "--frames=every=1000000")
    job = start_job(*words, ENDLESS, "--save-every=5", f"--archive-every={1000 if CONTROL else 1}")
    if CONTROL:
        time.sleep(20)
    else:
        wait_for("twelve archives", lambda: job.errors.count("Archived step") >= 12, 150)
    job.signal().finish()
    halo("run", *words, "--steps=5", "--threads=1", "--dir=plain")
    halo("archive", "plain", "--out=archive")
    need(table("results/latest", "frames") == table("archive", "frames"), "the two have other rows")
    got, right = size_of("results/latest"), size_of("archive")
    figures = (
        f"after {job.errors.count('Archived step')} archives `latest` has {got} bytes; one step and the "
        f"same rows take {right}"
    )
    return f"{'ok' if got < 2.5 * right else 'BUG'}: {figures}"


main(case)
