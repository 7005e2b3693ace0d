"""A node is lost and replaced; the replacement is lost after the next save, and another comes in time, but
is set aside, and all roll back.

Promise: P103 (with a replacement no other node goes back)
"""

import time

from _rig import CONTROL, NotSetUp, begun, follower, main, said, until


def case(folder):
    c, watcher = begun(folder, 4, later=2, words=["--steps=100000"], nap_us=5000, clocks=200, plants=200)
    until(lambda: watcher.last() > 0, 60, "saved step")
    lost = follower(c)
    for replacement in (5, 6):
        at = watcher.last()
        until(lambda at=at: watcher.last() > at, 90, "saved step")
        at = watcher.last()
        until(lambda at=at: watcher.last("progress") > at + 2, 30, "progress")
        marks = c.marks()
        c.kill(lost), c.start(lost := replacement)
        told = until(
            lambda marks=marks: said(c.since(marks), "replays|begins at step"), 60, "recovery"
        ) + said(c.since(marks), "from where they are|set aside")
        if replacement == 5 and "replays" not in told[0]:
            raise NotSetUp(f"the first replacement came too late: {told}")
        time.sleep(30 if CONTROL and replacement == 5 else 0)
    time.sleep(2)
    text = (
        f"after the second loss the coordinator's log says {told}, and status says of the replacement: "
        f"{c.states()[6]['reason']!r}"
    )
    return text if "replays" not in told[0] and c.states()[6]["reason"] else ("ok", text)


main(case)
