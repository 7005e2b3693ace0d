"""One node of four does not answer the client. `halo diff` takes minutes, though it needs no copy from there.

Class: hang
Promise: faults.md: the loss of any one machine is survived
Cause: `diff` had every copy of both steps read, and gave the silent node 40 s to return, each time. Each of
  its later passes over a step then waited 8 s for that node again.

In the control every node answers.
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main


def case(folder):
    c, model = Cluster(folder, 4), compiled(folder)
    c.start(), c.await_nodes()
    c.finish(c.submit(model, "--seed=1", "--steps=20", "--keep=10", "--nodes=4"))
    words = ["diff", c.file, c.file, "--step=10", "--other-step=20"]
    usual = c.call(*words)
    if "agents differ" not in usual.stdout:
        raise NotSetUp(usual.brief)
    if not CONTROL:
        leader = c.leader()
        c.drop([250], [next(n for n in reversed(c.nodes) if n != leader)])
    reply = c.call(*words, seconds=75)
    if (reply.returncode, reply.stdout) != (1, usual.stdout):
        return f"diff gives {reply.brief}"
    return "ok", "diff names the same difference"


main(case)
