"""One machine of three is shut down cleanly (SIGTERM) for a while; the growing run fails for lack of memory,
and stays failed when it is back. After a crash it waits, and goes on.

Class: broken promise
Promise: P35 (no fault fails a sound run), P38, P98 (such a node is not drained, and gets work again);
  faults.md, Memory: the run "waits while machines are absent, and not drained, that it has had"
"""

import signal
import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(memory_limit="256MiB"), c.await_nodes()
    run = c.submit(
        compiled(folder, "stones"),
        "--seed=1",
        "--steps=900",
        "--nodes=3",
        *sets(stones=10000, added=260, growing=800, nap_us=30000),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 20, 60, "stepping run")
    n = c.leader() % 3 + 1
    c.kill(n) if CONTROL else c.procs[n].send_signal(signal.SIGTERM)
    c.procs[n].wait(40)
    until(
        lambda: "room for" in c.run_status().get("reason", "") or time.sleep(1),
        120,
        "run that two nodes cannot hold",
    )
    c.start(n), c.await_nodes()
    if until(
        lambda: c.run_status().get("phase") == "RUN_DONE" or time.sleep(1),
        20 if c.run_status().get("phase") == "RUN_FAILED" else 100,
    ):
        return "ok", "the run waited for the machine, and finished"
    status = c.run_status()
    return (
        f"all three nodes are back, and the run is {status.get('phase')} at step {status.get('step')}: "
        f"{status.get('reason')}"
    )


main(case)
