"""A node of a run that records frames is drained, with a spare there and no fault at all; as the heir
takes over, its peers hang up on the rows that it is storing, and the whole run rolls back.

Promise: P101 (a leaving node hands its region to a spare with no rollback), P62, P98
"""

import subprocess as sp

from _rig import CONTROL, HALO, Cluster, compiled, follower, main, said, sets, until


def case(folder):
    plugin, c, spare = compiled(folder), Cluster(folder, 4, spare=1), 5
    c.start()
    for attempt in (
        1,
        2,
        3,
        4,
    ):  # Calls to both of the heir's replicas must be under way, which they mostly are.
        c.start(spare, spare=True), c.await_nodes(5)
        watcher = c.watch(
            c.submit(
                plugin,
                f"--seed={attempt}",
                "--steps=100000",
                "--save-every=50000",
                "--balance=off",
                "--forget-earlier",
                f"--frames=every={50000 if CONTROL else 1}",
                *sets(nap_us=60000, plants=40000, side=120, lag=0, grid=0),
            )
        )
        until(lambda watcher=watcher: watcher.last("progress") > 10, 90, "progress")
        c.shape(
            spare, "tbf rate 50mbit burst 64k latency 100ms"
        )  # The spare has a link, and not the loopback's speed.
        leaver, marks = follower(c), c.marks()
        drain = sp.Popen([HALO, "drain", c.address(leaver)], env=c.env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
        until(lambda marks=marks: said(c.since(marks), "takes over from"), 60, "hand-over")
        if until(lambda watcher=watcher: watcher.of("recovery"), 5):
            return (
                f"in drain {attempt} no node was ended, and the run rolled back: "
                f"{[event['reason'] for event in watcher.of('recovery')]}"
            )
        c.call("stop", "--now", must=True), c.shape(spare), drain.wait(60)
        c.kill(spare := leaver), c.wipe(spare)
        until(lambda: len(c.states()) == 4, 30, "end of the node")
    return "ok", "four hand-overs cost no recovery"


main(case)
