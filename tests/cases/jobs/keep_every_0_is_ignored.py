"""`halo job RESULTS --steps 30 --keep-every 0`, given to stop the keeping, goes on keeping every fifth step
as the job before did.

Class: broken promise
Promise: cluster.md: such a job takes --keep-every from the archive "unless it gives them"
"""

from _jobs import CONTROL, JUMPERS, archives, main, run_job


def case():
    run_job(*JUMPERS, "--steps=10", "--keep-every=5")
    run_job(*(JUMPERS if CONTROL else ()), "--steps=30", "--keep-every=0")
    return (
        f"ok: {archives()}"
        if archives() == [5, 10, 30]
        else f"BUG: with --keep-every=0 from step 10 on, the archives are {archives()}"
    )


main(case)
