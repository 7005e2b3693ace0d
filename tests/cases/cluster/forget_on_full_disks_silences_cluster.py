"""Other programs fill the disks of an idle cluster; `halo forget`, given to make room, frees nothing, and
from then on no command is answered, for a false reason.

Class: hang or crash
Promise: P14 (another, finished run stays readable), P20 (`forget` deletes), P38 and P139 (the cluster says
  why it waits), P26 (a refused command changes nothing)
"""

import subprocess as sp
import time

from _disks import DiskCluster
from _rig import CONTROL, NotSetUp, compiled, main, sets


def case(folder):
    model = compiled(folder, "stones")
    c = DiskCluster(folder, 3, room="600M")
    c.start(), c.await_nodes()
    large = c.submit(model, "--seed=1", "--steps=2", *sets(stones=100000, noise=128))
    c.finish(large)
    small = c.submit(model, "--seed=1", "--steps=2")
    c.finish(small), time.sleep(12)
    for n in [] if CONTROL else c.nodes:  # as a runaway log does
        sp.Popen(
            (
                f"fallocate -l 2G {c.place(n)}/fill; while sleep 0.05; do cat /dev/zero >> "
                f"{c.place(n)}/log; sync -f {c.place(n)}; done"
            ),
            shell=True,
            stderr=sp.DEVNULL,
        )
    time.sleep(4)

    def export():
        return c.call(
            "export", "--run", small, "--format=csv", "--fields=position", "--out=/dev/stdout", "--timeout=15"
        )

    if (before := export()).returncode != 0:
        raise NotSetUp(f"the export failed before the forget: {before.brief}")
    forget = c.call("forget", "--run", large, "--timeout=20")
    if (after := export()).returncode != 0:
        return (
            f"forget exited with {forget.returncode}, and left {len(c.files(large))} shards. All three "
            f"nodes run, but the other run's export now gives exit {after.returncode}: "
            f"{after.brief[-250:]}"
        )
    return "ok", f"forget exited with {forget.returncode}, and the other run can still be exported"


main(case)
