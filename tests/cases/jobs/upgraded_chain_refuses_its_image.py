"""A chain of jobs of 0.2.0 has a float64 image with a NaN as a parameter. This release gives the same file
another hash, so the same job is refused as one with other parameters. The changelog has no step for that.

Class: broken promise
Promise: P48, P89
"""

import os
from pathlib import Path

import numpy as np
from _jobs import CONTROL, HERE, Process, main, run_job, set_machines


def case():
    set_machines(1)
    text = (HERE / "paced.cpp").read_text().replace("double ms = 0;", "double ms = 0; halo::Image tissue;")
    Path("model.cpp").write_text(
        text.replace("{ parameters", '{ parameters.add("tissue", tissue, "a scan"); parameters')
    )
    image = np.ones((4, 4, 4))
    image[0, 0, 0] = 0 if CONTROL else np.nan
    np.save("scan.npy", image)
    run = ("model.cpp", "--seed=1", "--set=tissue=@scan.npy")
    old = Path(os.environ["HALO_RELEASES"], "3a395005/build/bin/halo")
    Process(old, "job", "results", *run, "--steps=10", SLURM_JOB_ID="77").finish()
    job = run_job(*run, "--steps=20", code=None)
    return (
        f"BUG: the same job ended with {job.code}: {job.last_words}" if job.code else "ok: the chain goes on"
    )


main(case)
