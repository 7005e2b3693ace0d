"""Other programs fill the scratch disks; the cluster falls silent, at the latest when the job stops the run
at its time limit, and so the last saved step, which is sound, is never archived.

Class: hang or crash
Promise: P48, P156 (near its time limit a job archives and ends), P41, P37
"""

import subprocess
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    add_tool,
    latest,
    main,
    paced,
    set_machines,
    start_job,
    wait_for,
    within,
)


def shell(text, check=True):
    subprocess.run(text, shell=True, check=check, capture_output=True)


def case():
    for machine in set_machines(3):
        shell(f"truncate -s 350M image-{machine} && mkfs.ext4 -q -m0 image-{machine} && mkdir disk-{machine}")
        shell(f"mount -o loop image-{machine} disk-{machine}")
        add_tool(f"on-{machine}", f'mount --bind disk-{machine} scratch; exec "$@"')
        Path(f"prefix-{machine}").write_text(f"unshare -m on-{machine}")
    job = start_job(*paced(20), ENDLESS, "--save-every=20", "--archive-every=1000")
    wait_for("a save after an archive", lambda: latest() and job.told() >= latest() + 60)
    if not CONTROL:
        fill = "for disk in disk-*; do fallocate -l 1G $disk/fill; cat /dev/zero >> $disk/fill; done"
        shell(f"for turn in $(seq 20); do {fill}; sleep 0.3; done", check=False)
    told = job.told()
    job.signal()  # the time limit is near
    if within(60, lambda: latest() >= told):
        return f"ok: step {latest()} is archived"
    return (
        f"BUG: step {told} was confirmed and sound, but a minute after the notice `latest` is step {latest()}"
    )


main(case)
