"""A few recorded rows lose their copies; while the cluster recomputes them the job falls back, deletes the
later confirmed and kept steps, which are sound and have no archive, and may then end with 0.

Class: lost data
Promise: P78 (the nodes' data is deleted only when the last saved step and all kept steps are archived), P11
  (no rollback goes behind a confirmed step while a copy of each shard exists), P96
"""

import os

from _jobs import (
    CONTROL,
    ENDLESS,
    archives,
    exported,
    latest,
    lose,
    main,
    need,
    paced,
    start_job,
    wait_for,
    within,
)


def case():
    kept = 700
    job = start_job(*paced(40), ENDLESS, "--save-every=20", f"--keep={kept}", "--archive-every=1000")
    wait_for("steps that take 20 s to recompute", lambda: latest() and job.told() >= 500)
    lost = lose(*([] if CONTROL else ["*/vault/*/r*.piece"]))
    need(CONTROL or lost, "no rows are stored")
    wait_for("a kept step", lambda: job.told() >= kept)
    need(exported("results/job-1-0/cluster.toml", f"--step={kept}", "--format=csv"), "it cannot be read")
    within(
        120, lambda: kept in archives() or any(one["from_step"] == latest() for one in job.events("recovery"))
    )
    job.signal().finish(None, 250)  # the time limit is near
    if (latest() >= job.told() and kept in archives()) or (job.code != 0 and os.listdir("scratch")):
        return f"ok: step {job.told()} is archived, or the job fails and leaves the nodes' data"
    return (
        f"BUG: the job told step {job.told()}, and the kept step {kept} was sound on the nodes; it ends with "
        f"{job.code}, has archived only {archives()}, and has deleted the nodes' data"
    )


main(case, 600)
