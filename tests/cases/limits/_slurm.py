"""Scripts in Slurm's place, with three machines on loopback."""

import os
from pathlib import Path

SRUN = """while [[ $1 == --* ]]; do shift; done
for machine in $(scontrol); do SLURMD_NODENAME=$machine "$@" --threads=1 & done
trap 'kill -USR1 $(jobs -p)' USR1
until wait; do :; done"""


def stand_in_for_slurm():
    os.mkdir("tools"), os.mkdir("scratch")
    for name, text in {
        "srun": SRUN,
        "scontrol": "seq -f 127.0.0.%g 2 4",
        "squeue": "echo 1 UNLIMITED UNLIMITED",
    }.items():
        Path("tools", name).write_text(f"#!/bin/bash\n{text}\n")
        Path("tools", name).chmod(0o755)
    os.environ.update(
        PATH=f"{os.getcwd()}/tools:{os.environ['PATH']}",
        HALO_SCRATCH=f"{os.getcwd()}/scratch",
        SLURM_JOB_ID="1",
    )
