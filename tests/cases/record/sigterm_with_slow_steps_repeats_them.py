"""In a run whose steps take 5 s, a node that gets SIGTERM six steps before a save steps on for its whole
grace period and ends with nothing saved, so the run rolls back; two steps and a save would have done.

Promise: P98 (after SIGTERM a node hands its work over, which repeats no step)
"""

import signal
import time

from _rig import CONTROL, begun, follower, main, until


def case(folder):
    c, watcher = begun(
        folder,
        4,
        words=["--steps=100000", f"--save-every={50000 if CONTROL else 12}"],
        nap_us=90000,
        clocks=200,
        plants=200,
    )  # A step takes 5 s.
    until(lambda: watcher.last("progress") >= 6, 160, "progress")
    leaver = follower(c)
    at, began = watcher.last("progress"), time.time()
    c.procs[leaver].send_signal(signal.SIGTERM)
    until(lambda: not c.alive(leaver), 40, "end of the node")
    took, reached = time.time() - began, watcher.last("progress")
    until(lambda: watcher.of("recovery"), 10)
    text = (
        f"SIGTERM came at step {at}; the node ended {took:.0f} s later, at step {reached}, with the "
        f"recoveries {watcher.of('recovery')}"
    )
    return text if watcher.of("recovery") else ("ok", text)


main(case)
