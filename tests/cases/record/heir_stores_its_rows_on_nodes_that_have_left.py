"""Two nodes of a run that records frames get SIGTERM and hand their regions to spares; one heir streams
its rows to just those two, so once they have ended the whole run rolls back.

Promise: P98 (SIGTERM repeats no step), P101 (no rollback), P80 (no new copy goes to a draining node), P19
(a drained node has no needed copy, and any number may be wiped at once)
"""

import signal

from _rig import CONTROL, Cluster, NotSetUp, compiled, least_step_after, main, said, sets, until


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 3, spare=8)
    c.start(1, 2), c.start(3, spare=True), c.await_nodes(3)  # One of these is elected.
    (
        c.start(10, 11),
        c.start(4, spare=True),
        c.await_nodes(6),
    )  # The names of the first two sort before the others.
    watcher = c.watch(
        c.submit(
            plugin,
            "--seed=1",
            "--steps=100000",
            "--save-every=50000",
            *([] if CONTROL else ["--frames=every=1"]),
            *sets(nap_us=40000, plants=8000, side=70, lag=0, grid=0),
        )
    )
    until(lambda: watcher.last("progress") > 40, 90, "progress")
    marks = c.marks()
    for n in (10, 11):
        c.procs[n].send_signal(signal.SIGTERM)
    until(lambda: not c.alive(10) and not c.alive(11), 40, "end of the nodes")
    left, _seen = watcher.last("progress"), len(watcher.events)
    until(lambda: watcher.of("recovery") or watcher.last("progress") > left + 300, 120, "progress")
    if not watcher.of("recovery") and len(said(c.since(marks), "takes over from")) != 2:
        raise NotSetUp("there were not two hand-overs")
    reached = max(event["step"] for event in watcher.of("progress"))
    text = (
        f"the two nodes had ended by step {left}, and the run reached {reached}; it went on from "
        f"{least_step_after(watcher, len(watcher.events))}, "
        f"after {[event['reason'] for event in watcher.of('recovery')]}"
    )
    return text if watcher.of("recovery") else ("ok", text)


main(case)
