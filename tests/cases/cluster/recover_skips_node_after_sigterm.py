"""A node that once ended on SIGTERM counts as drained for `cluster recover`, which then goes on from old
metadata without asking for it.

Class: wrong answer
Promise: P55 ("A known node that is not drained must answer or be named to it"), P24; draining.md: after
  SIGTERM "It is not drained"
"""

import json
import shutil
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, halo, main


def case(folder):
    c, model = Cluster(folder, 4), compiled(folder)
    own = folder / "m1" / "cluster.toml"  # Machine 1 has its own copy of the files, as machines do.
    shutil.copy(c.file, own), shutil.copytree(folder / "keys", folder / "m1" / "keys")
    c.start(1, cluster=own), c.start(2, 3, 4), c.await_nodes()
    c.finish(c.submit(model, "--seed=1", "--steps=10"))
    time.sleep(12)
    c.kill(4) if CONTROL else (c.procs[4].terminate(), c.procs[4].wait())
    c.await_nodes(3), time.sleep(8)
    c.kill(1), c.await_nodes(2)
    c.start(4), c.await_nodes(3), time.sleep(5)
    second = c.submit(model, "--seed=2", "--steps=10")
    c.finish(second)
    c.kill(2, 3, 4), c.wipe(2, 3)  # Machine 4 alone has the second run, and is slow to boot.
    c.start(1)
    recover = halo(
        "cluster", "recover", "--cluster", own, "--timeout=45", "--gone", "10.9.0.2", "10.9.0.3", seconds=150
    )
    if recover.returncode != 0:
        if "10.9.0.4" not in recover.stderr:
            raise NotSetUp(recover.brief)
        return "ok", "recover asks for machine 4"
    status = halo("status", "--json", "--cluster", own, "--timeout=20")
    runs = (
        [int(run["run"]) for run in json.loads(status.stdout)["runs"]]
        if status.returncode == 0
        else status.brief
    )
    return (
        f"recover succeeds though machine 4, which was never drained, neither answered nor was named; "
        f"run {second} was done, and status lists {runs}"
    )


main(case)
