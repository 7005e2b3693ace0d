"""A run with `--nodes 4` is stopped before its first save, loses a node, and is resumed. It waits for a
fourth node for ever, although a spare is there. With --control the fifth node is no spare.

Class: hang
Promise: P35
"""

import subprocess as sp

from _rig import CONTROL, HALO, Cluster, main, until


def case(folder):
    cluster = Cluster(folder, 4, spare=1)
    cluster.start()
    cluster.await_nodes()
    run = cluster.submit("epidemic", "--seed=1", "--steps=100000000", "--save-every=0", "--nodes=4")
    watcher = cluster.watch(run)
    until(lambda: watcher.last("progress") > 0, 90, "first step")
    cluster.call("stop", "--now", must=True)

    node = [HALO, "node", "--data", cluster.data(5), "--address", cluster.address(5), "--machine=m5"]
    node += ["--threads=1", "--memory-limit=2GiB"] + ([] if CONTROL else ["--spare"])
    sp.Popen(["nsenter", "--net=/run/netns/n5", *node], env=cluster.env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    cluster.await_nodes(5)
    cluster.kill(4)
    cluster.await_nodes(4)

    cluster.call("resume", must=True)
    watcher = cluster.watch(run)
    if until(lambda: watcher.last("progress") > 0, 30):
        return "ok", "the run goes on with the new node"
    return f"the run has made no step for 30 s: {cluster.run_status(run).get('reason')}"


main(case)
