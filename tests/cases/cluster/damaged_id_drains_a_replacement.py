"""A node was once drained, wiped and put back to work; later one bit flips in its file folder-id, and at its
next start it is drained for good, unasked.

Class: broken promise
Promise: P33 (a node that returns with a damaged disk rejoins by itself, and is given work). draining.md
  describes this, but the stronger promise stands.
"""

from _rig import CONTROL, Cluster, compiled, flip, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    c.submit(compiled(folder), "--seed=1", "--steps=1000000", *sets(nap_us=10000))

    def state():
        return next(
            (node.get("state") for node in c.status().get("nodes", []) if node["name"] == c.address(4)), None
        )

    if not CONTROL:
        c.call("drain", c.address(4), must=True), c.kill(4), c.wipe(4), c.start(4)
    until(lambda: state() == "STEPPING", 60, "node at work")
    c.kill(4), flip(c.data(4) / "folder-id", mask=1), c.await_nodes(3), c.start(4)
    until(lambda: state() in ("STEPPING", "DRAINED"), 60, "node that is back")
    return (
        ("ok", "the node steps again")
        if state() == "STEPPING"
        else f"the node was at work, nobody has drained it since, and it is {state()}"
    )


main(case)
