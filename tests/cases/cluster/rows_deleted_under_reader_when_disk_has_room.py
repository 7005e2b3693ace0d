"""One of the two disks of a cluster with --allow-memory is full when a slow `halo export --table` begins, and
then has room again; rows are deleted under the export, which fails.

Class: broken promise
Promise: P124 ("its step and rows are not deleted")
Cause: `SegmentLister::advance` keeps a safer segment beside the one that repeats it, and a later one then
  takes the place of both. But `transient_files_of` has a reader hold only the last.
"""

import os
import subprocess as sp

from _disks import DiskCluster
from _rig import CONTROL, HALO, NotSetUp, compiled, main, sets, sh, until


def case(folder):
    c = DiskCluster(folder, 3, room="600M")
    sh(f"mount -t tmpfs -o size=600m memory {c.place(3)}")
    c.env["HALO_ALLOW_MEMORY"] = "1"
    c.start(), c.await_nodes()
    model = [compiled(folder), "--seed=1", *sets(nap_us=20000)]
    run = c.submit(
        *model,
        "--steps=10",
        "--save-every=10",
        "--frames=every=1000000",
        "--set=plants=3000",
        "--set=chatter=0",
    )
    c.finish(run)
    c.call("resume", "--steps=100000", must=True)
    watcher = c.watch(run)

    def pass_steps(count):
        step = watcher.last() + count
        until(lambda: watcher.last() >= step, 90, "later step")

    pass_steps(60)
    if not CONTROL:
        room = os.statvfs(c.place(2))
        sh(f"fallocate -l {room.f_bavail * room.f_frsize - (60 << 20)} {c.place(2)}/ballast")
        until(lambda: watcher.of("saved")[-1]["machines"] == 1, 60, "step on one disk")
    pass_steps(30)
    os.mkfifo(folder / "pipe")
    words = [HALO, "export", "--table=notes", "--format=csv", "--threads=1", "--out", folder / "pipe"]
    export = sp.Popen(words, env=c.env, stderr=sp.PIPE, text=True)
    pass_steps(150)  # The command waits for its pipe.
    (c.place(2) / "ballast").unlink(missing_ok=True)
    until(lambda: watcher.of("saved")[-1]["machines"] == 2, 120, "step on both disks")
    pass_steps(150)
    if export.poll() is not None:
        raise NotSetUp(f"the export has not waited: {export.stderr.read()}")
    lines = len((folder / "pipe").read_text().splitlines())
    errors = export.communicate(timeout=90)[1]
    if export.returncode != 0:
        return f"the export ends with {export.returncode} after {lines} lines: {errors[:150]}"
    return "ok", f"the export has {lines} lines"


main(case)
