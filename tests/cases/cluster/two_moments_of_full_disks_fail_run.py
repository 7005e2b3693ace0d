"""Another program fills the disks for some seconds, twice, five minutes apart. In between, the run stores
checkpoint after checkpoint. At the second moment it fails at once because "the cluster's disks are too
small", and gives up every step since its last announced one. Takes 7 minutes.

Class: broken promise
Promise: P35 (no fault fails a sound run); P139 and faults.md end a run only when the disks "have been too
  small for a save for five minutes"
Cause: `Launcher::unsaved_since_` is set by the first failed save, and only `note_progress` clears it.
  `RunJob::take` does not call that for an unannounced checkpoint.

The control leaves the first moment out.
"""

import time

from _disks import DiskCluster
from _rig import CONTROL, compiled, main, sets, until


def case(folder):
    c = DiskCluster(folder, 3, room="600M")
    c.start(), c.await_nodes()
    settings = sets(stones=20000, noise=128, nap_us=100000)
    run = c.submit(compiled(folder, "stones"), "--seed=1", "--steps=100000", "--save-every=50000", *settings)
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 20, 60, "stepping run")

    def restart_a_node():
        """From then on, the run stores unannounced checkpoints."""
        c.kill(n := c.leader() % 3 + 1), c.start(n)

    def logged(text):
        return sum(c.log(n).count(text) for n in c.nodes)

    def fill_until_a_save_fails():
        stored = logged("is stored, in case")
        until(lambda: logged("is stored, in case") > stored, 200, "checkpoint")
        failures = logged("was not saved")
        [c.leave_room(n, -60) for n in c.nodes]
        until(lambda: logged("was not saved") > failures, 130, "failed save")
        [(c.place(n) / "filler").unlink() for n in c.nodes]

    if not CONTROL:
        restart_a_node(), fill_until_a_save_fails()
    time.sleep(30), restart_a_node(), time.sleep(275)
    fill_until_a_save_fails()
    reached = watcher.last("progress")
    until(lambda: watcher.last("progress") > reached + 20 or not watcher.thread.is_alive(), 130)
    if (status := c.run_status()).get("phase") == "RUN_FAILED":
        return (
            f"after {logged('is stored, in case')} checkpoints the run has failed at step {reached}, and "
            f"keeps step {status.get('saved_step', 0)}: {status['reason']}"
        )
    return "ok", "the run went on"


main(case, 1100)
