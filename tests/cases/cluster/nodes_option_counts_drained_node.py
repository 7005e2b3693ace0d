"""One node of four has been drained, and still runs; `halo submit --nodes 4` does not wait for its
replacement, and steps on three.

Class: broken promise
Promise: P125 (`submit --nodes N` waits for that many before the first step). A run that needs the memory of
  four then fails at once.
"""

from _rig import CONTROL, Cluster, compiled, events, main


def case(folder):
    c, model = Cluster(folder, 4), compiled(folder)
    c.start(), c.await_nodes()
    c.finish(c.submit(model, "--seed=1", "--steps=2"))
    c.call("drain", c.address(4), must=True)
    if CONTROL:
        c.kill(4), c.await_nodes(3)
    reply = c.call("submit", model, "--seed=2", "--steps=5", "--nodes=4", "--watch", "--json", "--timeout=10")
    if any(event["event"] in ("progress", "saved") for event in events(reply.stdout)):
        return "a run with --nodes 4 has stepped on a cluster with three nodes in service and one drained"
    return "ok", f"it waits: {reply.brief[:120]}"


main(case)
