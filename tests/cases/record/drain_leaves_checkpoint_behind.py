"""A run with --save-every has stored a checkpoint for a newcomer. Two old nodes are drained, which neither
moves their copies of it nor stores another; when the newcomer is then lost, the run goes back to step 0.

Class: broken promise
Promise: P19 (a drained node has no needed copy, and any number may be wiped), P62 (a joiner that fails does
  not cost the steps before its joining), P99 (a run goes back only to its last checkpoint)
Cause: the reconciler's wants are the listed saves, those being read and the uncommitted one
  (src/cluster/coordinator/upkeep/reconciler.cpp, list_wants). The checkpoint is only held against deletion
  (GarbageCollector::hold), so no drain, SIGTERM or repair ever copies it. A run that records rows hides this,
  since it stores a new checkpoint when a node is vacated. One drain or SIGTERM, and a later loss of that
  node's partner, does it too.
Control: no drains.
"""

import re
import time

from _rig import CONTROL, begun, least_step_after, main, until


def case(folder):
    words = ["--steps=100000", "--save-every=50000"]
    c, watcher = begun(folder, 6, later=1, words=words, nap_us=20000, records=0)
    until(lambda: watcher.last("progress") > 300, 90, "progress")
    before = watcher.last("progress")
    c.start(7)
    stored = int(until(lambda: re.findall(r"step (\d+) is stored", c.logs()), 60, "checkpoint")[-1])
    until(lambda: 7 in c.stepping(), 60, "work for the newcomer")
    leader = c.leader()
    pair = next(nodes for nodes in c.files(c.run, stored).values() if leader not in nodes)
    for n in [] if CONTROL else pair:
        c.call("drain", c.address(n), must=True, seconds=120)
        c.kill(n)
        c.wipe(n)
    time.sleep(15)
    reached = watcher.last("progress")
    c.kill(7)
    until(lambda: watcher.of("recovery"), 60, "recovery")
    least = least_step_after(watcher, len(watcher.events))
    text = f"node 7 came after step {before}, was lost at {reached}, and the run went on from {least}"
    return text if least < before else ("ok", text)


main(case)
