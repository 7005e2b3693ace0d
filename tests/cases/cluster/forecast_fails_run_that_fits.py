"""A population grows for 60 steps and then stays, within the nodes' memory; the run fails, asking for five
times that memory, and a bare `resume` finishes it.

Class: broken promise
Promise: P70 (the state may take its share of a node's memory, and the balancer does not keep a run from
  finishing), P35, P41 (it says what is needed)
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, events, main, sets


def case(folder):
    c = Cluster(folder, 3)
    c.start(memory_limit="384MiB"), c.await_nodes()
    growth = sets(stones=340000) if CONTROL else sets(stones=190000, added=2500, growing=60)
    first = c.call(
        "submit",
        compiled(folder, "stones"),
        "--seed=1",
        "--steps=400",
        "--nodes=3",
        "--watch",
        "--json",
        *growth,
        seconds=120,
    )
    if first.returncode == 0:
        return "ok", f"the run is done, with {events(first.stdout)[-1]['agents']} agents"
    if c.run_status().get("phase") != "RUN_FAILED":
        raise NotSetUp(first.brief)
    for resumes in range(1, 5):
        if c.call("resume", "--watch", seconds=120).returncode == 0:
            return (
                f"the run fits, as {resumes} bare resume(s) on the same nodes finished it; but it had "
                f"ended with {first.brief}"
            )
    raise NotSetUp("the state does not fit")


main(case)
