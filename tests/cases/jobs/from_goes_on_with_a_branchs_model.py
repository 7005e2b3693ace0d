"""A folder holds a branch that began with `slower.cpp --from origin`; a job that says only `--from origin`,
and so means the origin's model, is accepted there and goes on with the branch's model.

Class: broken promise
Promise: P78 (a folder goes on only with its own model), P1, P7
"""

from pathlib import Path

from _jobs import CONTROL, HERE, archives, halo, held_by, main, need, reference, run_job


def case():
    text = (HERE / "paced.cpp").read_text()
    Path("plain.cpp").write_text(text)
    Path("slower.cpp").write_text(text.replace("speed = 0.5", "speed = 0.25"))
    halo("run", "plain.cpp", "--seed=1", "--steps=10", "--threads=1", "--dir=origin")
    run_job(*([] if CONTROL else ["slower.cpp", "--from-here"]), "--from=origin", "--steps=20")
    job = run_job("--from=origin", "--steps=30", code=None)
    if job.code == 2 and not CONTROL and archives()[-1] == 20:
        return f"ok: refused: {job.last_words}"
    need(job.code == 0, job.last_words)
    got, right = held_by("results/latest"), reference("--from=origin", "--steps=30")
    return (
        "ok: the reference's bits"
        if got == right
        else f"BUG: exit 0 with {got}; the reference of the same words gives {right}"
    )


main(case)
