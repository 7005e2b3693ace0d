"""A job finds that a kept step has neither a sound archive nor a copy on a node, and ends with 1, but leaves
`latest` beyond that step; the same job, queued behind it, says `done` and ends with 0, with no such step.

Class: broken promise
Promise: P157 (`latest` never passes a kept step that has no archive; every kept step is archived), P14, P17
"""

from pathlib import Path

from _jobs import CONTROL, held_by, lose, main, paced, reference, run_job, start_job, wait_for

WORDS = (*paced(30), "--steps=400", "--keep=20,40", "--save-every=20", "--archive-patience=10")


def case():
    job = start_job(*WORDS)
    wait_for("the kept steps", lambda: all(f"Archived step {step} " in job.errors for step in (20, 40)))
    if not CONTROL:
        next(Path("results/step-20").glob("vault/*/20-*.piece")).write_bytes(b"")
    lose("*/vault/*/*.piece")
    job.finish(None, 300)
    queued = run_job(*WORDS, code=None)
    archives = [path for path in Path("results").glob("step-20*") if path.name.split("-")[1] == "20"]
    if reference(*paced(0), "--steps=20") in map(held_by, archives):
        return "ok: the kept step has a sound archive"
    if job.code != 0 and queued.code != 0:
        return "ok: both jobs fail"
    return (
        f"BUG: the jobs end with {job.code} and then {queued.code}, and the kept step 20 has no sound archive"
    )


main(case)
