"""After a power cut, a user copies the results folder and tries a job in the copy. That deletes the nodes'
data, to which the original's RESCUE.txt still points; the original's next job goes back behind saved steps.

Class: lost data
Promise: P11, P45
Cause: clear_left_data (left_steps.cpp) takes the data that a job's folder names for its own, also in a copy.
"""

import shutil

from _jobs import CONTROL, JUMPERS, cut_power, goes_on_from, halo, main, start_job_to_kill, stored


def case():
    _, told = start_job_to_kill()
    cut_power()
    if not CONTROL:
        shutil.copytree("results", "copy", symlinks=True)
        halo("job", "copy", *JUMPERS, f"--steps={stored() + 20}", SLURM_JOB_ID="99")
        shutil.rmtree("copy")
    return goes_on_from(told)


main(case)
