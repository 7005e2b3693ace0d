"""A run that reads earlier observables has gone many steps without an announced save; at the first fault,
here one broken connection, every node but the coordinator crashes, and the cluster is down.

Promise: P37 (no fault makes a node crash); P102 (a broken connection repeats no step); P31
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, until


def case(folder):
    model, c = compiled(folder, "lags"), Cluster(folder, 4)
    c.start(memory_limit="1GiB"), c.await_nodes()
    watcher = c.watch(
        c.submit(model, "--seed=1", "--steps=30000", "--save-every=30000", "--nodes=4", "--set=window=500")
    )
    until(lambda: watcher.last("progress") > 18000, 150, "step 18,000")
    one, other = [n for n in c.nodes if n != c.leader()][:2]
    if watcher.of("done"):
        raise NotSetUp("the run has ended too soon")
    if not CONTROL:
        c.break_connections(one, other)

    def crashed():
        return [n for n in c.nodes if not c.alive(n) or "has crashed" in c.log(n)]

    until(lambda: watcher.of("done") or crashed(), 90, "end of the run")
    until(lambda: watcher.of("done"), 10)
    if not crashed():
        return "ok", "the run is done, and no node has crashed"
    said = [line for line in c.log(crashed()[0]).splitlines() if "internal error" in line]
    return f"one broken connection crashed {len(crashed())} of 4 nodes: {said}"


main(case)
