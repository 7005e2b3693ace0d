"""Every disk is lost, and an operator gives the run up with `recover`; its `halo watch` waits for good.

Class: hang or crash
Promise: P30, P38
"""

from _rig import CONTROL, Cluster, compiled, main, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=10000000", "--save-every=10")
    watcher = c.watch(run)
    until(lambda: watcher.last() >= 20, 60, "a saved step")
    if CONTROL:
        c.call("stop", must=True)
    else:
        c.kill(*c.nodes), c.wipe(*c.nodes), c.start()

        def is_given_up():
            c.call("cluster", "recover", seconds=150)
            return len(c.status().get("nodes", [])) == 3

        until(is_given_up, 200, "an answer without the run")
    if until(lambda: watcher.process.poll() is not None, 40):
        return ("ok", "the watch has ended") if watcher.process.returncode else "the watch exits with 0"
    return "the watch still waits for a run that the cluster has given up"


main(case, seconds=400)
