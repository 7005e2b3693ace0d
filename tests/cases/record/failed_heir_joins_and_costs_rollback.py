"""A spare cannot reach one node. Another node is drained, and the spare fails as its heir for that very
reason; within a second it is let in as a newcomer, the run stands still for some 14 s, and all roll back.

Class: broken promise
Promise: P101 (until it is given the node's place, an heir's failure costs no step); faults.md: "That
  replacement fails, or cannot reach a neighbour: until it takes over, that costs nothing"
Cause: Departures::watch_heir only notes the heir's session in `failed_sessions_`, which find_heir alone reads
  (src/cluster/coordinator/epochs/departures.cpp). No link is tested or suspected, and the node is no longer
  reserved, so Resizer::admit gives it a share. SIGTERM does the same, and so does a link that drops only
  large packets.
Control: the spare's links are sound.
"""

from _rig import CONTROL, NotSetUp, begun, follower, main, said, until


def case(folder):
    words = ["--steps=100000", "--save-every=50000"]
    c, watcher = begun(folder, 4, later=1, words=words, nap_us=30000, records=0)
    c.start(5, spare=True)
    c.await_nodes(5)
    until(lambda: watcher.last("progress") > 200, 90, "progress")
    leaver = follower(c)
    if not CONTROL:
        c.split([5], [follower(c, but=[leaver])])
    marks = c.marks()
    c.call("drain", c.address(leaver), seconds=120, must=True)
    until(lambda: watcher.of("recovery"), 45)
    told = said(c.since(marks), r"takes? over|is on \d+ nodes|begins at step")
    if not CONTROL and said(c.since(marks), "takes over"):
        raise NotSetUp("the heir took over")
    text = f"clients were told of {[event['reason'] for event in watcher.of('recovery')]}, after {told}"
    return text if watcher.of("recovery") else ("ok", text)


main(case)
