"""A chain has a job for the growth before a treatment, and one for the rest, which is killed. Its user mends
the treatment, removes `latest` to start anew, and gives both jobs again. The second fetches the killed job's
steps of the old model, and goes on with that model to the end, with exit code 0.

Class: wrong answer
Promise: P1, P78 (a folder goes on only with its own model); cluster.md: "remove it to start anew"
Cause: LeftSteps::is_repeated (left_steps.cpp) takes a run of any model for the chain's, if it began with the
  step and the digest of `latest`. That is meant only for the same model as an earlier release built it.
"""

from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    HERE,
    cut_power,
    latest,
    main,
    paced,
    reference,
    run_job,
    start_job,
    wait_for,
)

WORDS = paced(5, "model.cpp")


def write_model(treated_speed):
    text = (HERE / "paced.cpp").read_text()
    Path("model.cpp").write_text(text.replace("(speed)", f"(self.step() < 20 ? speed : {treated_speed})"))


def case():
    write_model(0.1)
    run_job(*WORDS, "--steps=20")
    job = start_job(ENDLESS, "--save-every=20", "--archive-every=1000")
    wait_for("saves after an archive", lambda: job.told() > latest() > 20)
    job.signal().finish() if CONTROL else cut_power()
    steps = f"--steps={job.told() + 200}"

    write_model(0.2)
    Path("results/latest").unlink()
    run_job(*WORDS, "--steps=20")
    (done,) = run_job(steps).events("done")
    if (done["step"], done["digest"]) != reference(*WORDS, steps):
        write_model(0.1)
        whose = "the old model's" if done["digest"] == reference(*WORDS, steps)[1] else "no model's"
        return f"BUG: the new chain is done at step {done['step']}, with {whose} result"
    return "ok: the new chain has its own model's result"


main(case)
