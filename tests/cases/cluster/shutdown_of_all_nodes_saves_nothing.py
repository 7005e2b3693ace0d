"""All nodes of a cluster get SIGTERM together, as at a shutdown; none saves, though each has 25 s of grace,
and the run goes back to step 0.

Class: broken promise
Promise: P98 (after SIGTERM no step is repeated). X41 excuses it, but the stronger promise stands; `halo run`
  and `halo job` do save on that signal.
"""

import signal

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    run = c.submit(
        compiled(folder), "--seed=1", "--steps=1000000", "--save-every=500000", *sets(nap_us=20000)
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 300, 90, "step 300")
    reached, nodes = watcher.last("progress"), [c.leader()] if CONTROL else c.nodes
    [c.procs[n].send_signal(signal.SIGTERM) for n in nodes]
    [c.procs[n].wait(40) for n in nodes]
    c.start(*nodes), c.await_nodes()
    heard = len(watcher.of("progress"))
    until(lambda: len(watcher.of("progress")) > heard + 3, 90, "stepping run")
    steps = [event["step"] for event in watcher.of("progress")]
    least = min(steps[steps.index(reached) :])
    return (
        f"the run had reached step {reached}, and is at step {least} after the restart"
        if least < reached
        else ("ok", "no step was repeated")
    )


main(case)
