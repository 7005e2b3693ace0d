"""A run on `halo job --cluster-only` began with an import, and has an archive; its nodes lose every state,
and it then waits for good, where a job's own run goes on from that archive.

Class: broken promise
Promise: P86
"""

from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    halo,
    held_by,
    latest,
    lose,
    main,
    paced,
    reference,
    start_job,
    table,
    wait_for,
    within,
)


def case():
    halo("run", *paced(20), "--steps=1", "--threads=1", "--dir=origin")
    job = start_job("--cluster-only", "--archive-every=2")
    wait_for("the cluster", lambda: job.events("cluster"))
    halo("submit", "--cluster=results/cluster.toml", "--from=origin", ENDLESS, "--save-every=20")

    def furthest():
        return max((latest(folder) or 0 for folder in Path("results").glob("run-*")), default=0)

    wait_for("an archive", lambda: furthest() > 1)
    lose(*([] if CONTROL else ["*/vault/*/*.piece"]))
    before = furthest()
    if not within(100, lambda: furthest() > before + 400):
        return f"BUG: 100 s after the loss the run is still at its archive of step {furthest()}"
    job.signal().finish()
    last = max(Path("results").glob("run-*"), key=lambda folder: latest(folder) or 0) / "latest"
    result = reference("--from=origin", f"--steps={furthest()}", "--record-to=reference")
    if held_by(last) != result or table(last, "spikes") != (table("reference", "spikes") or []):
        return "BUG: the run has gone on, but its last archive has other bits or rows than the reference"
    return "ok: the run has gone on"


main(case)
