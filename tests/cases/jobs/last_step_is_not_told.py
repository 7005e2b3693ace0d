"""A job that ends at its time limit, or is cancelled, saves and archives a last step, but prints no `saved`
event for it, so no job of the chain ever tells the ledger rows and observables up to it.

Class: broken promise
Promise: P22, P86 (it tells each saved step and ledger row once), P2
"""

from _jobs import CONTROL, ENDLESS, JUMPERS, latest, main, start_job, wait_for


def case():
    job = start_job(*JUMPERS, "--steps=300" if CONTROL else ENDLESS, "--save-every=0")
    if not CONTROL:
        wait_for("some steps", lambda: any(event["step"] > 50 for event in job.events("progress")))
        job.signal()
    job.finish()
    rows = [row["step"] for event in job.events("saved") for row in event["ledger"]]
    if job.told() == latest() and rows == list(range(1, latest() + 1)):
        return f"ok: step {latest()} and all its rows were told"
    return (
        f"BUG: the job saved and archived step {latest()}, with {len(job.events('saved'))} `saved` "
        f"events and {len(rows)} ledger rows"
    )


main(case)
