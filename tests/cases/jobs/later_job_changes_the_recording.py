"""A second job adds --lineage to a chain that recorded nothing; it is accepted, and the births of `latest`
silently begin in mid-run.

Class: wrong answer
Promise: recording.md: "A later job cannot change what is recorded"; P97 (an archive has all rows up to its
  step)
"""

from _jobs import CONTROL, JUMPERS, halo, main, need, run_job, table


def case():
    run_job(*JUMPERS, "--steps=40", *(["--lineage"] if CONTROL else []))
    job = run_job(*JUMPERS, "--steps=80", "--lineage", code=None)
    if job.code == 2 and not CONTROL:
        return f"ok: refused: {job.last_words}"
    need(job.code == 0, job.last_words)
    halo("reference", *JUMPERS, "--steps=80", "--lineage", "--record-to=reference")
    export = halo("export", "results/latest", "--table=births", "--format=csv", "--out=births.csv")
    got, right = table("results/latest", "births"), table("reference", "births")
    if got == right or "Warning" in job.errors + export.errors:
        return "ok: all rows, or a warning"
    return (
        f"BUG: `latest` has {len(got) - 1} of {len(right) - 1} births; the job and the export exit with "
        f"0, and neither warns"
    )


main(case)
