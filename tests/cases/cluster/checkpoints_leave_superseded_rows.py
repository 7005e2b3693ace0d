"""A run with --save-every and a recording has had one fault; from then on every unannounced checkpoint
leaves its superseded rows on the disks, until the next announced step.

Class: broken promise
Promise: P41 (disks do not grow with the steps), P20 (old saves leave the disks in 15 s), P190 and
  recording.md ("frequent saves leave no more files")
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=1000000",
        f"--save-every={30 if CONTROL else 500000}",
        *sets(nap_us=100000),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 5, 60, "stepping run")
    n = c.leader() % 3 + 1
    c.kill(n), c.start(n)
    until(lambda: watcher.last("progress") > 600, 150, "step 600")

    def sets_of_rows():
        return {tuple(name.split("-")[:2]) for name in c.files(run, recorded=True)}

    before = sets_of_rows()
    time.sleep(20)
    stayed = before & sets_of_rows()
    size = (
        sum(file.stat().st_size for m in c.nodes for file in c.data(m).glob("vault/*/r*"))
        if len(stayed) > 2
        else None
    )
    if size:
        return (
            f"{len(stayed)} sets of rows have stayed on the disks for 20 s or more, where one holds "
            f"them all; there are now {len(sets_of_rows())}, of {size >> 10} KiB"
        )
    return "ok", f"{len(stayed)} sets of rows have stayed for 20 s"


main(case)
