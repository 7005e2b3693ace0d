"""A kept step loses both copies of a shard while it is the active run's last save; it is not recomputed,
though readers are told so.

Class: broken promise
Promise: P17, P92, P14 (a kept step that has lost every copy of a shard is recomputed, after at most 30 s)
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    keep = "20,30" if CONTROL else "20"
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=100000",
        "--save-every=50000",
        "--keep",
        keep,
        *sets(nap_us=30000),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 60 and watcher.last() >= 20, 60, "kept step")

    def export():
        return c.call("export", "--step=20", "--format=csv", "--out=/dev/stdout")

    before = export()
    name, nodes = min(c.files(run, 20).items())
    for n in nodes:
        c.path(n, run, name).unlink()
    if until(lambda: export().returncode == 0 or time.sleep(3), 110) and sorted(
        export().stdout.split()
    ) == sorted(before.stdout.split()):
        return "ok", "step 20 is recomputed"
    return (
        f"after 110 s the run is at step {watcher.last('progress')}, and the export of step 20 still "
        f"gives {export().brief[:230]}"
    )


main(case)
