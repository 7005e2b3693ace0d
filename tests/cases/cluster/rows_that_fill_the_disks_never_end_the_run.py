"""A run's recorded frames fill all disks; it never ends, and never says what is needed, but holds the
cluster and tries again for ever. Takes 8 minutes.

Class: broken promise
Promise: P139 (if all disks together have been too small for five minutes, the run ends, says what is needed,
  and can be resumed)
"""

import time

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c = DiskCluster(folder, 3, room="400M")
    c.start(), c.await_nodes()
    words = (
        ["--keep-every=20", *sets(stones=20000)]
        if CONTROL
        else ["--save-every=20", "--frames=every=1", *sets(stones=2000)]
    )
    c.submit(compiled(folder, "stones"), "--seed=1", "--steps=100000", *words, *sets(noise=128, nap_us=30000))
    until(lambda: "room" in c.run_status().get("reason", "") or time.sleep(1), 90, "lack of room")
    if until(lambda: c.run_status().get("phase") in ("RUN_FAILED", "RUN_STOPPED") or time.sleep(5), 470):
        return "ok", f"the run has ended: {c.run_status().get('reason')}"
    return f"470 s after the disks were full the run is still active: {c.run_status().get('reason', '')[:70]}"


main(case, 650)
