"""The coordinator is a spare and has no region; when it is drained, with no deadline, the run halts,
saves, and every node restores.

Promise: P62 (no restore unless a deadline leaves no time, or the coordinator is drained where P102 does
not hold), only a pause
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, said, sets, until


def case(folder):
    plugin, c = compiled(folder), Cluster(folder, 6)
    c.start(1, 2, 3, spare=not CONTROL), c.await_nodes(3)  # One of these is elected.
    c.start(4, 5, 6, spare=CONTROL), c.await_nodes(6)
    watcher = c.watch(c.submit(plugin, "--seed=1", "--steps=100000", *sets(nap_us=20000)))
    until(lambda: watcher.last() > 0, 90, "saved step")
    leader, stepping, marks = c.leader(), c.stepping(), c.marks()
    if (leader in stepping) != CONTROL:
        raise NotSetUp(f"node {leader} coordinates, and nodes {stepping} step")
    c.call("drain", c.address(leader), must=True, seconds=120)
    at = watcher.last("progress")
    until(lambda: watcher.last("progress") > at + 100, 60, "progress")
    told = [line[:60] for line in said(c.since(marks), "begins at step|adopts|takes over|restored step")]
    text = (
        f"nodes {stepping} stepped, and node {leader}, the coordinator, was drained with no deadline; "
        f"the logs say {told}"
    )
    return text if any("begins at step" in line for line in told) else ("ok", text)


main(case)
