"""The coordinator alone is cut off from the other nodes for a few seconds, and keeps its role; an export of a
kept step that has waited meanwhile then fails, and says that no copy is left, though all are sound.

Class: broken promise
Promise: P11, P14 (a kept step stays readable whichever one machine fails)
Cause: `ClientService::catalogue` answers once leadership is proved again, before the nodes that were dropped
  have all joined anew, and the reader takes that list of copies for final.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 5)
    c.start(), c.await_nodes()
    words = ["--seed=1", "--steps=100000", "--save-every=50", "--keep=5", *sets(nap_us=20000)]
    watcher = c.watch(c.submit(compiled(folder), *words))
    until(lambda: watcher.last() > 5, 60, "saved step")
    export = ["export", "--step=5", "--format=csv", "--kinds=Plant", "--threads=1", "--out=/dev/stdout"]
    for attempt in range(12):
        leader = c.leader()
        if not CONTROL:
            c.split([leader], [n for n in c.nodes if n != leader])
        with ThreadPoolExecutor() as pool:
            reply = pool.submit(c.call, *export, "--via", c.address(leader))
            time.sleep(4.5 + attempt % 4 / 2)
            c.heal()
        if reply.result().returncode != 0:
            return f"after cut {attempt + 1}, the export gives {reply.result().brief[:130]}"
        time.sleep(3), c.await_nodes()
    return "ok", "every export succeeds"


main(case)
