"""The coordinator dies in the first second of a `halo stop`; the stop gives up all unsaved steps and exits
with 0, without a word.

Class: broken promise
Promise: P27; commands.md: "`halo stop` succeeds once the step that the run had reached is saved. If a fault
  comes between, the run computes that step again. If the run must wait, the command waits too"
"""

import subprocess as sp
import sys
import time

from _rig import CONTROL, HALO, Cluster, compiled, events, main, sets, until

ALL = "--all" in sys.argv  # Two copies, and all the nodes are restarted at once.


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=100000",
        "--save-every=50000",
        f"--copies={2 if ALL else 3}",
        *sets(nap_us=1000000),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 12, 60, "progress")
    leader = c.leader()
    victims = c.nodes if ALL else [next(n for n in c.nodes if (n != leader) == CONTROL)]
    reached = watcher.last("progress")
    stop = sp.Popen([HALO, "stop", "--json"], env=c.env, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    time.sleep(0.7)
    c.kill(*victims)
    until(lambda: stop.poll() is not None, 0 if ALL else 30)
    c.start(*victims)
    out, err = stop.communicate(timeout=90)
    if stop.returncode == 0 and events(out)[-1]["step"] < reached:
        return (
            f"the run was at step {reached} when the stop was given, which exits with 0 and "
            f"{out.strip()} {err.strip()}"
        )
    return "ok", f"the run was at step {reached}, and stop gives {stop.returncode} and {out.strip()}"


main(case)
