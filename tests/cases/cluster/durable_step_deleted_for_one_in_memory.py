"""The one disk of a cluster with two tmpfs nodes fills; its last durable step is deleted for steps held in
memory, and a power cut takes all.

Class: lost data
Promise: P11 ("A confirmed step is never lost or taken back"), P79; commands.md: a step on a disk outlives a
  power cut
"""

import shutil
import time

from _rig import CONTROL, Cluster, compiled, main, sets, sh, until


def case(folder):
    c = Cluster(folder, 3, in_memory=[2, 3])
    c.env["HALO_ALLOW_MEMORY"] = "1"  # Without it, one disk confirms nothing.
    disk = c.data(1).parent
    sh(
        f"truncate -s 600M {folder}/image && mkfs.ext4 -q -m0 {folder}/image && mount -o loop "
        f"{folder}/image {disk}"
    )
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(
            compiled(folder),
            "--seed=1",
            "--steps=100000",
            "--save-every=50",
            "--nodes=3",
            *sets(nap_us=20000),
        )
    )
    until(lambda: watcher.last() >= 200, 60, "saved step")
    if not CONTROL:
        sh(f"fallocate -l {shutil.disk_usage(disk).free - (100 << 20)} {disk}/other")
        until(lambda: sum(not event["durable"] for event in watcher.of("saved")) >= 6, 40)
    c.kill(*c.nodes), c.wipe(2, 3), (disk / "other").unlink(missing_ok=True)
    time.sleep(1)
    durable, recoveries = (
        max(event["step"] for event in watcher.of("saved") if event["durable"]),
        len(watcher.of("recovery")),
    )
    c.start()
    c.call(
        "cluster", "recover", "--gone", "10.9.0.2", "10.9.0.3"
    )  # Three voters with two empty disks need this.
    recovery = until(lambda: watcher.of("recovery")[recoveries:], 150, "recovery")[0]
    text = (
        f"step {durable} was confirmed as durable; after a power cut the run goes back to step "
        f"{recovery['from_step']}: {recovery['reason']}"
    )
    return text if recovery["from_step"] < durable else ("ok", text)


main(case)
