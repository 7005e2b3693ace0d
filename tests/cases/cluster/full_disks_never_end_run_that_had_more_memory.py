"""A machine is restarted with a little less memory, and the run goes on. Later all disks are full, with every
machine there. The run never ends, so `halo watch` does not either, and nothing says how much room is needed.
The same follows once a machine has been declared gone with `halo cluster recover --gone`. Takes 7 minutes.

Class: hang (a regression)
Promise: P139 (if all disks together have been too small for five minutes, the run ends and says what is
  needed)
Cause: `Launcher::consider` takes less memory than `most_room_bytes` for a machine that is away. That figure
  falls only with a drain.

In the control the machine comes back with the same memory.
"""

import time

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c = DiskCluster(folder, 3, room="300M")
    c.start(), c.await_nodes()
    settings = sets(stones=10000, noise=128, nap_us=200000)
    run = c.submit(compiled(folder, "stones"), "--seed=1", "--steps=100000", "--save-every=10", *settings)
    watcher = c.watch(run)
    until(lambda: watcher.of("saved"), 120, "saved step")

    c.kill(n := c.leader() % 3 + 1)
    c.start(n, memory_limit="2GiB" if CONTROL else "2047MiB"), c.await_nodes()
    saves = len(watcher.of("saved"))
    until(lambda: len(watcher.of("saved")) > saves + 1, 120, "later saved step")

    [c.leave_room(n, -60) for n in c.nodes]
    if until(lambda: c.run_status().get("phase") == "RUN_FAILED" or time.sleep(5), 430):
        return "ok", f"the run has ended: {c.run_status()['reason']}"
    return f"after 430 s of full disks, with all machines there, the run is {c.run_status().get('reason')}"


main(case, 800)
