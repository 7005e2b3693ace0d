"""A run that began with --from is archived as results/step-80, and `latest` is linked to that, as halo's own
refusal of a plain folder advises. A job goes on from it, but lists that archive's sound rows as lost and ends
with 1, as every later job does. No rows of the chain can then be exported whole. With a run that began at
step 0 all is well.

Promise: P97 (an archive has all rows up to its step), P48
"""

import os

from _jobs import CONTROL, halo, main, need, paced, run_job, table


def case():
    halo("run", *paced(0), "--steps=50", "--threads=1", "--dir=first")
    start = paced(0) if CONTROL else ("--from=first",)
    halo("run", *start, "--steps=80", "--threads=1", "--dir=second")
    os.mkdir("results")
    halo("archive", "second", "--out=results/step-80")
    os.symlink("step-80", "results/latest")
    need(earlier := table("results/latest", "spikes"), "the archive has no rows")

    job = run_job("--steps=120", code=None)
    if job.code == 2:
        return f"ok: the job is refused: {job.last_words}"
    rows = table("results/latest", "spikes")
    if job.code != 0 or rows is None or rows[: len(earlier)] != earlier:
        return f"BUG: step-80 has sound rows, but the job ends with {job.code}: {job.last_words}"
    return "ok: the job's archive has the earlier rows"


main(case)
