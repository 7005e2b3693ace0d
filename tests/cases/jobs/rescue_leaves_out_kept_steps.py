"""A job could archive neither its kept steps nor its last one; the commands of RESCUE.txt succeed but fetch
only the last, and the note has no word of the others, so the user takes the rescue for complete.

Class: broken promise
Promise: cluster.md: RESCUE.txt "has the commands that make an archive of" the nodes' data; the note itself:
  "Steps that have no archive ... To fetch them"; P14
"""

import subprocess
from pathlib import Path

from _jobs import CONTROL, held_by, main, need, paced, rescue, start_job, wait_for


def case():
    job = start_job(*paced(50), "--steps=100", "--keep=40,70", "--save-every=0", "--archive-patience=2")
    wait_for("the run", lambda: job.events("submitted"))
    if not CONTROL:  # the results' file system takes no archive
        (drafts := Path("results/job-1-0/drafts")).mkdir(exist_ok=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "ro", "none", drafts], check=True)
    job.finish(None)
    need(job.told() > 70, job.last_words)
    if not CONTROL:
        subprocess.run(["umount", drafts], check=True)
        note = Path("results/job-1-0/RESCUE.txt")
        if "--step" in note.read_text() or "kept" in note.read_text():
            return "ok: RESCUE.txt tells of the kept steps"
        client = rescue(note, "rescued")
        need(client.code == 0, client.last_words)
    steps = sorted({held_by(path.parent)[0] for path in Path().glob("res*/**/archive.record")})
    if {40, 70} <= set(steps):
        return f"ok: {steps} are archived"
    return (
        f"BUG: the commands of RESCUE.txt succeed, and give only {steps}; the kept steps 40 and 70 stay "
        f"behind, unmentioned"
    )


main(case)
