"""The scratch folder is a disk on a job's first machine and tmpfs on the other two; steps are told as
durable on the disks of 2 machines, but a power cut with the loss of one disk takes them.

Class: lost data
Promise: P10, P79, P34; cluster.md on --scratch: "If it is in memory, the job's own folder is used"
"""

import shutil
from pathlib import Path

from _jobs import (
    CONTROL,
    ENDLESS,
    JUMPERS,
    add_tool,
    cut_power,
    held_by,
    latest,
    main,
    rescue,
    set_machines,
    start_job,
    wait_for,
)


def case():
    first, *others = set_machines(3)
    add_tool("diskless", 'exec unshare --mount sh -c \'mount -t tmpfs none scratch && exec "$@"\' - "$@"')
    for machine in [] if CONTROL else others:
        Path(f"prefix-{machine}").write_text("diskless")
    job = start_job(*JUMPERS, ENDLESS, "--save-every=20", "--nodes=3", "--archive-every=1000")
    wait_for(
        "saves after an archive", lambda: job.code is not None or latest() and job.told() > latest() + 100
    )
    if job.code == 2 and not job.events("saved"):
        return f"ok: refused: {job.last_words}"
    cut_power()
    told = job.events("saved")[-1]
    claim = {key: told[key] for key in ("step", "copies", "machines", "storage", "durable")}
    if not told["durable"]:
        return f"ok: nothing was promised: {claim}"
    for disk in Path("scratch").glob(f"*-{first}"):  # one disk does not survive the power cut
        shutil.rmtree(disk)
    client = rescue("results/job-1-0/RESCUE.txt", "rescued")
    got = held_by("rescued") or held_by("results/latest")
    if got[0] >= told["step"]:
        return f"ok: step {got[0]} was rescued"
    return (
        f"BUG: told {claim}; after a power cut and the loss of one disk only step {got[0]} is left: "
        f"{client.last_words}"
    )


main(case)
