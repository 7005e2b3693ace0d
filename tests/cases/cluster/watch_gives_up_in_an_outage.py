"""`halo watch` is given with no --timeout while all nodes are off for 70 s; it ends with 1 after a minute,
where one that began just before the outage follows the run to its end. Python's `wait` raises RunFailed
likewise.

Class: broken promise
Promise: P121 ("a watching one gives up only if `--timeout` is given")
Cause: `watch_until` first calls `Connection::status_of_run`, and `Caller::tick` spares only watch requests.
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=300", "--save-every=20", *sets(nap_us=20000))
    early = c.watch(run)
    until(lambda: early.last() > 0, 60, "saved step")
    c.kill(*c.nodes)
    watcher = early if CONTROL else c.watch(run)
    time.sleep(70)
    c.start()
    code = watcher.process.wait(120)
    return ("ok", "the watch follows the run to its end") if code == 0 else f"the watch ends with {code}"


main(case)
