"""A job's kept steps are all archived, but stay on the scratch disks too; once those are full the job stands
still until its time is up, where the next job would go on at once.

Class: hang or crash
Promise: P48
"""

import subprocess
from pathlib import Path

from _jobs import CONTROL, add_tool, archives, held_by, main, need, reference, set_machines, start_job

MODEL = ("spheres", "--seed=1", "--set=side=42", "--steps=20")


def case():
    for machine in set_machines(3):
        image = f"image-{machine}"
        make = f"truncate -s {'2G' if CONTROL else '400M'} {image} && mkfs.ext4 -q -m0 {image}"
        subprocess.run(f"{make} && mount -m -o loop {image} disk-{machine}", shell=True, check=True)
        add_tool(f"on-{machine}", f'mount --bind disk-{machine} scratch; exec "$@"')
        Path(f"prefix-{machine}").write_text(f"unshare -m on-{machine}")
    job = start_job(*MODEL, "--keep-every=1")
    if not job.ends(300) or job.code != 0:
        need(job.told() > 3, job.last_words)
        return f"BUG: the job has come only to step {job.told()}: {job.last_words}"
    if not set(archives()) >= set(range(1, 21)) or held_by("results/latest") != reference(*MODEL):
        return f"BUG: the archives are {archives()}, or the last is wrong"
    return "ok: the job has done its run"


main(case, 500)
