"""Two spares wait, and the first by name has half of the threads; a drained node gets no heir, though the
second spare would do, and both spares then join.

Promise: P101 (a leaving node hands its region to a spare)
"""

from _rig import CONTROL, Cluster, compiled, follower, main, said, sets, until


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 4, spare=2)
    c.start(threads=2)
    c.start(5, spare=True, threads=2 if CONTROL else 1), c.start(6, spare=True, threads=1 if CONTROL else 2)
    c.await_nodes(6)
    watcher = c.watch(c.submit(plugin, "--seed=1", "--steps=100000", *sets(nap_us=20000)))
    until(lambda: watcher.last("progress") > 100, 90, "progress")
    marks = c.marks()
    c.call("drain", c.address(follower(c)), must=True, seconds=150)
    told = said(c.since(marks), "begins at step|takes over|cuts move|is on . nodes")
    text = f"nodes {c.stepping()} step, and the coordinator's log says {told}"
    return ("ok", text) if any("takes over" in line for line in told) else text


main(case)
