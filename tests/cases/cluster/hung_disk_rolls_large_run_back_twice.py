"""A disk hangs just after it has taken its node's part of a large save; the run rolls back, sends the next
save to that disk alone although the hang is known, and rolls back again.

Class: broken promise
Promise: P64 (a disk that fails during its own node's save costs one rollback); faults.md: "The run goes back
  to the last saved step, once. That node's later saves go straight to other machines"
"""

import time

from _rig import CONTROL, HERE, Cluster, main, sets, sh, until


def case(folder):
    sh(f"gcc -O2 -shared -fPIC -o {folder}/hang.so {HERE}/hang.c -ldl")
    c = Cluster(folder, 6)
    c.start(1, 2, 3, 4, 5), c.await_nodes(5)
    c.envs[6] = {
        "LD_PRELOAD": f"{folder}/hang.so",
        "HANG_UNDER": str(c.data(6)),
        "HANG_WHILE": f"{folder}/hang",
    }
    c.start(6), c.await_nodes()
    run = c.submit(
        "tumour", "--seed=1", "--steps=900", "--nodes=6", "--save-every=300", *sets(side=72, tumour_side=6)
    )
    watcher = c.watch(run)
    # A piece that only node 6 has is its own part, which is now being copied from its disk.
    until(lambda: [6] in c.files(run).values() or watcher.of("saved"), 100, "save")
    if not CONTROL:
        (folder / "hang.all").touch()
    began = time.time()
    until(lambda: watcher.of("saved"), 150, "saved step")
    late = time.time() - began
    until(lambda: watcher.of("done"), 100, "end of the run")
    reasons = [event["reason"] for event in watcher.of("recovery")]
    figures = f"{len(reasons)} rollbacks, and the step was announced {late:.0f} s later"
    return f"one hung disk cost {figures}: {reasons}" if len(reasons) > 1 else ("ok", figures)


main(case)
