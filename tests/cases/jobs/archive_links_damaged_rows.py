"""One byte of recorded rows is damaged in a periodic archive; the job links that file into every later
archive unread, ends with 0, and deletes the nodes' two sound copies.

Class: lost data
Promise: P97, P96, P84 (an archive is whole or absent), P78
"""

import os
from pathlib import Path

from _jobs import CONTROL, ENDLESS, JUMPERS, halo, latest, main, start_job, table, wait_for


def case():
    frames = "--frames=every=10,sample=0.05"
    job = start_job(*JUMPERS, ENDLESS, frames, "--save-every=20", "--archive-every=1000")
    wait_for("a save after an archive", lambda: "Archived step" in job.errors and job.told() > latest())
    file = max(Path("results/latest").glob("vault/*/r*.piece"), key=lambda path: path.stat().st_size)
    if not CONTROL:
        with file.open("r+b") as shard:
            shard.seek(60)
            byte = shard.read(1)[0]
            shard.seek(60)
            shard.write(bytes([byte ^ 1]))
    job.signal().finish(None)
    halo("reference", *JUMPERS, f"--steps={latest()}", frames, "--record-to=reference")
    if table("results/latest", "frames") == table("reference", "frames"):
        return "ok: the last archive has all rows"
    if job.code != 0 and os.listdir("scratch"):
        return "ok: the job has failed, and left the nodes' data"
    return (
        f"BUG: the job ended with {job.code} and deleted the nodes' sound copies; the frames of its "
        f"last archive cannot be read"
    )


main(case)
