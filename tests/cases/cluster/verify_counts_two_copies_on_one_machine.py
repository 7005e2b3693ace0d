"""A run with --copies 3 loses one of its three machines for good; `verify` exits with 0, since a machine
with two nodes holds two copies.

Class: wrong answer
Promise: P29 (`verify` exits with 1 if a copy is missing), with P10 (copies are on different machines)
"""

import signal
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, events, main, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(1, 2, 3), c.start(4, machine="m1"), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=20", "--copies=3", "--nodes=4")
    c.finish(run)
    for n in [] if CONTROL else [1, 4]:
        c.procs[n].send_signal(signal.SIGTERM), c.procs[n].wait(40), c.await_nodes(3)
        until(lambda: c.run_status().get("machines") == 3, 60, "repair")
        c.start(n), c.await_nodes(), time.sleep(3)
    time.sleep(3)
    c.kill(3), c.wipe(3), c.await_nodes(3), time.sleep(3)
    reply = c.call("verify", "--json")
    if not events(reply.stdout):
        raise NotSetUp(reply.brief)
    told = events(reply.stdout)[-1]
    text = (
        f"verify exits with {reply.returncode} for a step of --copies 3 that has {told['copies']} "
        f"copies on {told['machines']} machines"
    )
    return text if reply.returncode == 0 else ("ok", text)


main(case)
