"""A job of 0.3.0 loses its machines before its first archive, and the site upgrades halo while it is
queued again. It is then refused for a plug-in that its user never named, with advice that does not apply,
and the allocation is lost.

Promise: cluster.md: "A job that Slurm has requeued goes on with its own run"; P76 (what any release has
stored "goes on with its model built again"); P48.
"""

import os
from pathlib import Path

import _jobs
from _jobs import (
    CONTROL,
    HALO,
    cut_power,
    held_by,
    latest,
    main,
    need,
    paced,
    reference,
    run_job,
    start_job,
    wait_for,
)


def case():
    old = Path(os.environ["HALO_RELEASES"], "03559665/build/bin/halo")
    need(old.exists(), f"there is no {old}")
    words = (*paced(10), "--steps=600", "--save-every=0")
    right = reference(*paced(0), "--steps=600")
    _jobs.HALO = HALO if CONTROL else old
    job = start_job(*words, SLURM_JOB_ID="7")
    wait_for("some steps", lambda: job.events("progress"), 200)
    cut_power()
    need(latest() is None, "the run was over too soon")
    _jobs.HALO = HALO
    again = run_job(*words, code=None, SLURM_JOB_ID="7", SLURM_RESTART_COUNT="1")
    if again.code != 0:
        return f"BUG: the requeued job ends with {again.code}: {again.last_words}"
    got = held_by("results/latest")
    return (
        "ok: it has finished its run"
        if got == right
        else f"BUG: it ends with {got}, and the reference with {right}"
    )


main(case)
