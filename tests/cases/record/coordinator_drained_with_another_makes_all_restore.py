"""The coordinator and one other node are drained together, with no deadline, two spares and no fault. The
other node's heir takes over, and then the run halts and every node restores.

Class: broken promise
Promise: P62 and P101 (no restore by the others); draining.md has the coordinator save a step and then pass
  its role on, and has all restore only beside "another node that has a deadline"
Cause: the coordinator waits for the other hand-over, and Departures::review chooses its way anew at every
  turn (src/cluster/coordinator/epochs/departures.cpp). may_resign wants `is_adoptable` in the last heartbeat
  of each node of the roster, and that of an heir which has only just been named lacks it. The way becomes
  `save`, and the halt cannot be taken back.
Control: the second drain is given once the first has returned.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from _rig import CONTROL, NotSetUp, begun, follower, main, said, until


def case(folder):
    words = ["--steps=10000000", "--save-every=200"]
    c, watcher = begun(folder, 5, later=2, words=words, nap_us=50000, records=0)
    c.start(6, 7, spare=True)
    c.await_nodes(7)
    until(lambda: watcher.last("progress") > 100, 90, "progress")
    other, leader, marks = follower(c), c.leader(), c.marks()
    with ThreadPoolExecutor(1 if CONTROL else 2) as pool:
        first = pool.submit(c.call, "drain", c.address(other), must=True)
        until(lambda: said(c.since(marks), "is to hand"), 30, "heir")
        second = pool.submit(c.call, "drain", c.address(leader), must=True)
        first.result(), second.result()
    time.sleep(1)
    if watcher.of("recovery"):
        raise NotSetUp("there was a fault")
    restores = said(c.since(marks), "restored step")
    text = f"{len(restores)} nodes restored: {said(c.since(marks), 'takes over|adopts|begins at step')}"
    return text if len(restores) > 2 else ("ok", text)


main(case)
