"""`halo job --cluster-only`, under the usual umask 022, writes archives that every user of the shared file
system can read.

Class: security
Promise: P50 ("archives are readable by their owner only, whatever the umask")
"""

import signal
import subprocess
import time
from pathlib import Path

from _limits import CONTROL, HALO, JUMPERS, halo, main, need, open_to_others
from _slurm import stand_in_for_slurm


def case():
    stand_in_for_slurm()
    if CONTROL:
        halo("job", "results", *JUMPERS, "--steps=4")
    else:
        job = subprocess.Popen(
            [HALO, "job", "results", "--cluster-only"],
            umask=0o022,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        need(job.stdout.readline(), "the job did not start")
        halo("submit", *JUMPERS, "--steps=4", "--watch", "--cluster=results/cluster.toml")
        deadline = time.monotonic() + 30
        while not list(Path("results").rglob("latest")) and time.monotonic() < deadline:
            time.sleep(0.2)
        job.send_signal(signal.SIGUSR1)
        job.communicate(timeout=100)
    archives = [str(record.parent) for record in Path("results").rglob("archive.record")]
    need(archives, "no archive")
    found = [line for line in open_to_others("results", 0o044) if line.startswith(tuple(archives))]
    return (
        f"BUG: others can read {len(found)} files and folders: {found[:3]}"
        if found
        else "ok: only the owner can read the archive"
    )


main(case)
