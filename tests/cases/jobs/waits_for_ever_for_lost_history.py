"""The nodes of a chain's second job lose part of the run's history and the first state from which to
recompute it. The run steps on, but the job writes no further archive, and does not end at its signal,
whatever --archive-patience says.

Class: hang or crash
Promise: P48, P78, P86
"""

from pathlib import Path

from _jobs import CONTROL, ENDLESS, latest, lose, main, need, run_job, start_job, wait_for


def case():
    words = (
        "epidemic",
        "--seed=1",
        "--set=scale=0.1",
        "--save-every=100",
        "--archive-every=1000",
        "--archive-patience=10",
    )
    run_job(*words, "--steps=100")
    job = start_job(*words, ENDLESS)
    wait_for("an archive", lambda: "Archived step" in job.errors)

    def is_history(path):
        return path.suffix == ".blob" and path.name.split("-")[1] != "0"

    wait_for(
        "history in files",
        lambda: job.told() > latest() + 3000 and any(map(is_history, Path("scratch").glob("*/vault/*/*"))),
    )
    # The history goes, and so does the job's first state, from which it could be recomputed.
    gone = lose(
        "*/vault/*/*", spare=lambda path: CONTROL or not (is_history(path) or path.match("100-*.piece"))
    )
    need(CONTROL or gone, "no file was lost")
    told = job.told()
    wait_for("a further save", lambda: job.told() > told, 120)
    if job.signal().ends(120):
        return f"ok: the job ended with {job.code}, and `latest` is step {latest()}"
    return (
        f"BUG: 120 s after its signal the job has neither ended nor archived: it has told step "
        f"{job.told()}, and `latest` is {latest()}"
    )


main(case)
