"""A job begins `--from` a cluster's file, and that cluster is then shut down; the same job again, and so
every job that is queued behind it, fails after 60 s, though `latest` is whole.

Class: broken promise
Promise: P48 (the same job again goes on from `latest`), P85 (the source may go); cluster.md: "--import and
  --from count only while there is no `latest`"
"""

from pathlib import Path

from _jobs import CONTROL, HALO, JUMPERS, Process, halo, held_by, latest, main, reference, run_job, wait_for


def case():
    source = Process(HALO, "job", "source", "--cluster-only", "--port=7500", SLURM_JOB_ID="99")
    wait_for("the cluster", lambda: Path("source/RESCUE.txt").exists())
    halo("submit", *JUMPERS, "--steps=10", "--cluster=source/cluster.toml", "--watch")
    run_job("--from=source/cluster.toml", "--steps=20")
    if not CONTROL:
        source.signal().finish(None)
    job = run_job("--from=source/cluster.toml", "--steps=30", code=None)
    if job.code == 0 and held_by("results/latest") == reference(*JUMPERS, "--steps=30"):
        return "ok: the job went on from `latest`"
    return (
        f"BUG: `latest` is whole at step {latest()}, but the next job ended with {job.code}: {job.last_words}"
    )


main(case)
