"""With scratch in memory, a job keeps every copy in its own folder. If that is on the first machine's disk,
which the others mount, steps are told as on the disks of 2 machines, though one disk has all copies; and
the others' data stays after the job.

Class: broken promise
Promise: P10, P79; commands.md: shared storage "counts as one machine"
"""

import os
import subprocess
from pathlib import Path

from _jobs import CONTROL, ENDLESS, HERE, JUMPERS, main, need, set_machines, start_job, wait_for


def case():
    subprocess.run(["mount", "-t", "tmpfs", "none", "scratch"], check=True)
    subprocess.run(["cc", "-shared", "-fPIC", HERE / "as_gpfs.c", "-o", "as_gpfs.so"], check=True)
    shim = {"LD_PRELOAD": os.path.abspath("as_gpfs.so")}
    # The first machine serves the results' folder from its own disk, and the second mounts it.
    _, second = set_machines(2)
    Path(f"prefix-{second}").write_text("env LD_PRELOAD=" + shim["LD_PRELOAD"])
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20", **(shim if CONTROL else {}))
    event = wait_for("a save", lambda: job.events("saved"))[0]
    need(CONTROL or not os.listdir("scratch"), "the data is not in the job's folder")
    job.signal().finish()
    claim = {key: event[key] for key in ("copies", "machines", "storage")}
    left = len(list(Path("results/job-1-0").rglob("*.piece")))
    if event["machines"] == 1 and left == 0:
        return f"ok: {claim}"
    return (
        f"BUG: every copy is in the job's one folder, and the event says {claim}; {left} shards stay "
        f"after the job"
    )


main(case)
