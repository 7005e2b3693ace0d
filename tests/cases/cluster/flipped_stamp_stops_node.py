"""One bit flips in a data folder's file `halo-format`, and the node can never be started again.

Class: broken promise
Promise: P33 (a node with a damaged disk rejoins by itself), P37
"""

from _rig import CONTROL, Cluster, compiled, flip, main, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    c.finish(c.submit(compiled(folder), "--seed=1", "--steps=20"))
    c.kill(3)
    until(lambda: len(c.status().get("nodes", [])) == 2, 60, "cluster of the two others")
    if not CONTROL:
        flip(c.data(3) / "halo-format", 0, 0x02)
    c.start(3)
    until(lambda: not c.alive(3) or len(c.status().get("nodes", [])) == 3, 60)
    if not c.alive(3):
        return (
            f"the node ends with {c.procs[3].returncode}: "
            f"{c.log(3).splitlines()[-1].replace(str(folder), '.')}"
        )
    if len(c.status().get("nodes", [])) != 3:
        return "the node has not rejoined after 60 s"
    return "ok", "the node has rejoined"


main(case)
