"""Two disks and two tmpfs nodes, idle: after SIGTERM a node with a disk does nothing for its whole grace
period.

Class: lesser (a regression: 0.2.0 ends in 3 s)
Promise: P98; draining.md: if the others would be too few, "the run saves a step and waits, and the node then
  ends"
"""

import time

from _rig import CONTROL, Cluster, compiled, main


def case(folder):
    c = Cluster(folder, 4, in_memory=[] if CONTROL else [3, 4])
    c.start(grace_period=60), c.await_nodes()
    c.finish(c.submit(compiled(folder), "--seed=1", "--steps=20", "--nodes=4"))
    victim = next(n for n in (1, 2) if n != c.leader())
    began = time.time()
    c.procs[victim].terminate(), c.procs[victim].wait(120)
    took = time.time() - began
    if took >= 60:
        return (
            f"on an idle cluster the node took {took:.1f} s to end, with a grace period of 60 s: "
            f"{c.log(victim).splitlines()[-1][24:]}"
        )
    return "ok", f"the node has ended after {took:.1f} s"


main(case)
