"""Three disks and one tmpfs node, and a run that began with --from: the drain of one disk never ends, though
two remain for --copies 2.

Class: broken promise (a regression: 0.2.0 drains the node)
Promise: P19, P62; commands.md: "Every file of a step gets copies in `--copies` such places"
"""

from _rig import CONTROL, Cluster, compiled, main


def case(folder):
    c = Cluster(folder, 3 if CONTROL else 4, in_memory=[] if CONTROL else [4])
    c.start(), c.await_nodes()
    c.finish(c.submit(compiled(folder), "--seed=1", "--steps=20"))
    c.finish(c.submit("--from", c.file, "--steps=40"))
    drain = c.call("drain", c.address(3), "--timeout=60", seconds=80)
    if drain.returncode != 0:
        return f"two disks remain for runs with two copies, but the drain of the third gives {drain.brief}"
    return "ok", "the node is drained"


main(case)
