"""A folder holds a branch that began with `--from origin --seed 2`, and the origin has been deleted; a job
that says only `--from origin`, and so means seed 1, is accepted there and goes on with seed 2.

Class: broken promise
Promise: P78 (a folder goes on only with its own seed), P7
"""

import shutil

from _jobs import CONTROL, JUMPERS, halo, held_by, latest, main, need, reference, run_job


def case():
    halo("run", *JUMPERS, "--steps=10", "--threads=1", "--dir=origin")
    right = reference("--from=origin", "--steps=30")
    run_job("--from=origin", "--steps=20", *([] if CONTROL else ["--seed=2"]))
    shutil.rmtree("origin")
    job = run_job("--from=origin", "--steps=30", code=None)
    if job.code == 2 and not CONTROL and latest() == 20:
        return f"ok: refused: {job.last_words}"
    need(job.code == 0, job.last_words)
    got = held_by("results/latest")
    return (
        "ok: the reference's bits"
        if got == right
        else f"BUG: exit 0 with {got}; the origin's own seed gives {right}"
    )


main(case)
