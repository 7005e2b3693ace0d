"""A run with --save-every has had a fault. Soon after its next checkpoint a node is killed from outside and
restarted. From then on no lost node is replayed: many checkpoints later a node is lost with a spare there,
and all roll back, since "the model may be what ends nodes". No page lists that reason.

Class: broken promise
Promise: P103 (with a replacement, no other node goes back)
Cause: after a recovery, nodes trace the model's calls until their second save, so one that is killed then
  reports a death when it restarts. Casting::cast refuses any replay while the run has a death
  (src/cluster/coordinator/epochs/casting.cpp), even one in a step that the run has long passed. Only an
  announced step excuses deaths (Announcer::add_step); a checkpoint does not.
Control: that node is killed three checkpoints later.
"""

from _rig import CONTROL, NotSetUp, begun, follower, main, said, until


def case(folder):
    words = ["--steps=100000", "--save-every=50000"]
    c, watcher = begun(folder, 6, later=2, words=words, nap_us=5000, clocks=90, records=0)

    def await_checkpoints(count):
        marks = c.marks()
        until(lambda: len(said(c.since(marks), "is stored")) >= count, 120, "checkpoint")

    def lose(n, restart=False):
        marks = c.marks()
        c.kill(n)
        if restart:
            c.start(n)
        until(lambda: said(c.since(marks), "replays|begins at step"), 60, "recovery")
        return said(c.since(marks), "replays|begins at step|cannot go on from")

    until(lambda: watcher.last("progress") > 30, 90, "progress")
    first = follower(c)
    second = follower(c, but=[first])
    third = follower(c, but=[first, second])
    lose(first)
    await_checkpoints(4 if CONTROL else 1)
    lose(second, restart=True)
    await_checkpoints(2)
    c.start(7, spare=True)  # It fills the first lost node's place.
    until(lambda: 7 in c.stepping(), 120, "sixth node")
    c.start(8, spare=True)
    await_checkpoints(3)
    if len(c.stepping()) != 6 or 8 not in c.states() or 8 in c.stepping():
        raise NotSetUp("there are not six nodes and a spare")
    told = lose(third)
    text = f"five checkpoints after the last fault, a node was lost with a spare there: {told}"
    return text if any("begins at step" in line for line in told) else ("ok", text)


main(case)
