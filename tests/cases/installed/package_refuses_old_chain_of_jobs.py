"""A chain of jobs with a model of one's own was begun by a source build of ae355da; with the wheel or the
tarball, the same job is refused as "another model".

Class: broken promise
Promise: CHANGELOG.md, on the old job.sbatch: "Submit the new one with the same arguments, and it goes on in
  the same folder"
"""

import os
import shutil
from pathlib import Path

from _jobs import CONTROL, HALO, HERE, Process, add_tool, cut_power, latest, main, need
from _package import compiler_of, package

# The old script also needs ranks, and `scancel`.
SRUN = """while [[ $1 == --* ]]; do shift; done
echo $$ >srun.pid
rank=-1
for machine in $(scontrol); do
  export SLURM_PROCID=$((++rank))
  [[ " $ABSENT " == *" $machine "* ]] ||
    { SLURMD_NODENAME=$machine $(cat "prefix-$machine" 2>/dev/null) "$@" --threads=1 & }
done
trap 'kill -USR1 $(jobs -p)' USR1
trap 'kill $(jobs -p)' TERM
until wait; do :; done"""


def case():
    add_tool("srun", SRUN)
    add_tool("scancel", "kill $(<srun.pid)")
    shutil.copy(HERE / "walk.cpp", ".")
    old = Path(os.environ["HALO_RELEASES"], "ae355da/build")
    new = (HALO if CONTROL else package()).parents[1]

    def job(root, number, steps):
        words = [
            "bash",
            root / "share/halo/cluster/job.sbatch",
            "results",
            "walk.cpp",
            "--seed=1",
            f"--steps={steps}",
        ]
        return Process(
            *words,
            SLURM_JOB_ID=str(number),
            SLURM_JOB_NUM_NODES="3",
            SLURM_JOB_NODELIST="three",
            PATH=f"{root}/bin:{os.environ['PATH']}",
        )

    job(old, 1, 5).finish()
    need(latest() == 5, "the old job left no archive")
    cut_power()  # as Slurm ends what a job leaves
    os.environ["HALO_CXX"] = compiler_of(new / "bin/halo")  # which states that the old run had no options
    second = job(new, 2, 10).finish(None)
    if second.code != 0 or latest() != 10:
        return f"BUG: the job exits with {second.code}, and `latest` is step {latest()}: {second.last_words}"
    return "ok: the chain went on to step 10"


main(case)
