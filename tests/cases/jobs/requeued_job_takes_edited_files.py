"""A job loses its machines before its first archive, and is requeued after its --config file has been edited
for the next experiment; it computes that other run, with no warning.

Class: broken promise
Promise: cluster.md: "A job that Slurm has requeued goes on with its own run, whatever has since become of the
  files that it names"; P48
"""

from pathlib import Path

from _jobs import CONTROL, cut_power, held_by, latest, main, need, reference, run_job, start_job, wait_for


def case():
    config = Path("settings.toml")
    config.write_text("side = 12\njump = 5\n")
    words = ("jumpers", "--seed=1", "--config", config, "--steps=1500", "--save-every=0")
    right = reference(*words)
    job = start_job(*words, SLURM_JOB_ID="7")
    wait_for("some steps", lambda: job.events("progress"))
    cut_power()
    need(latest() is None, "the run was over too soon")
    if not CONTROL:
        config.write_text("side = 12\njump = 4\n")  # for the next experiment
    again = run_job(*words, code=None, SLURM_JOB_ID="7", SLURM_RESTART_COUNT="1")
    if again.code == 2 and not CONTROL and latest() is None:
        return f"ok: refused: {again.last_words}"
    need(again.code == 0, again.last_words)
    got = held_by("results/latest")
    return (
        "ok: its own run"
        if got == right
        else f"BUG: the requeued job ends with 0, no warning, and {got}; its own run gives {right}"
    )


main(case)
