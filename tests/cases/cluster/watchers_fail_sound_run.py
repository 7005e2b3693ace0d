"""Clients `halo watch` a going run with a long history; the coordinator's node restarts, and the run fails,
blaming a rule that allocates nothing for the memory.

Class: hang or crash
Promise: P35 (no sound run is failed, or a fault blamed on its model), P37 (no client makes a node crash),
  P41, P147
"""

import subprocess as sp
import time

from _rig import CONTROL, HALO, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(memory_limit="384MiB"), c.await_nodes()
    c.submit(
        compiled(folder, "census"),
        "--seed=1",
        "--steps=2000",
        "--keep=1200",
        "--balance=off",
        "--nodes=3",
        *sets(hard_from=1201),
    )
    until(lambda: int(c.run_status().get("step", 0)) >= 1200 or time.sleep(1), 120, "long history")
    firsts = [1200] * 4 if CONTROL else [0, 300, 600, 900]
    for first in firsts:
        sp.Popen([HALO, "watch", f"--from={first}"], env=c.env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    if until(lambda: c.run_status().get("phase") == "RUN_FAILED" or time.sleep(1), 40):
        return "the run has failed: " + c.run_status().get("reason", "")[:200]
    return "ok", "the run steps on"


main(case)
