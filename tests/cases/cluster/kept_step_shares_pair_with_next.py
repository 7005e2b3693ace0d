"""With --keep-every, the loss of two machines of four takes the last save and the one before it, and the run
starts again from step 0.

Class: broken promise
Promise: P18; saves.md: "If that leaves shards of both saves on one pair, the older get a third copy"
"""

import itertools

from _rig import CONTROL, Cluster, compiled, main, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(1, 2, 3, rack="a"), c.start(4, rack="b"), c.await_nodes()
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=300",
        "--nodes=4",
        "--save-every=100",
        *([] if CONTROL else ["--keep-every=100"]),
    )
    c.finish(run)

    def takes(pair, step):
        return any(set(nodes) <= set(pair) for nodes in c.files(run, step).values())

    def fatal():
        return [pair for pair in itertools.combinations(c.nodes, 2) if takes(pair, 300) and takes(pair, 200)]

    until(lambda: not fatal(), 30)
    pair = (fatal() or [(1, 4)])[0]
    c.kill(*c.nodes), c.wipe(*pair), c.start(), c.await_nodes()
    c.call("resume", "--steps=310", "--watch", "--json", seconds=120, must=True)
    back = min([event["from_step"] for event in c.finish(run) if event["event"] == "recovery"], default=300)
    if back < 200:
        return (
            f"the disks of machines {pair} were lost at step 300, and the run went back to step {back}, "
            f"not 200"
        )
    return "ok", f"the disks of machines {pair} were lost at step 300, and the run went back to step {back}"


main(case)
