"""In a run whose steps take 0.4 s, a node that gets SIGTERM is given no heir though a spare waits, and all
nodes restore; the hand-over would take 4 s of the 25.

Promise: P101 (a leaving node hands its region to a spare, with no restore by the others), P62; known as
whose "no known reason" this may be
"""

import signal
import time

from _rig import CONTROL, begun, follower, main, said, until


def case(folder):
    c, watcher = begun(
        folder, 4, spares=1, words=["--steps=100000"], nap_us=8000, clocks=200, plants=200
    )  # A step takes 0.4 s.
    until(lambda: watcher.last("progress") > 30, 90, "progress")
    leaver, marks, began = follower(c), c.marks(), time.time()
    if CONTROL:  # With no deadline, which shows how long a hand-over takes.
        c.call("drain", c.address(leaver), must=True)
    else:
        c.procs[leaver].send_signal(signal.SIGTERM)
        until(lambda: not c.alive(leaver), 40, "end of the node")
    took = time.time() - began
    until(lambda: 5 in c.stepping(), 60, "spare at work")
    told = said(c.since(marks), "begins at step|takes over|restored step")
    text = f"the node left in {took:.0f} s, and the logs say {[line[:50] for line in told]}"
    return text if any("begins at step" in line for line in told) else ("ok", text)


main(case)
