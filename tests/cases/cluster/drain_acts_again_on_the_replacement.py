"""A `halo drain` is out of touch when its drain ends. The operator sees DRAINED, wipes the node and starts it
anew; the same command then drains that new node too, which has work.

Class: broken promise
Promise: P122 ("any command that loses touch asks again by itself and acts once"), P153
Cause: `Drains::drain` finds its member by the name alone. Unlike a stop or a resume, the request has no
  order, and no folder id.
"""

import signal
import subprocess as sp

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    c.submit(compiled(folder), "--seed=1", "--steps=100000", "--save-every=20", *sets(nap_us=100000))

    def state():
        return {node["name"]: node["state"] for node in c.status().get("nodes", [])}.get(c.address(4))

    until(lambda: state() == "STEPPING", 60, "work for the node")
    drain = sp.Popen([HALO, "drain", c.address(4)], env=c.env, stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    until(lambda: state() == "DRAINING", 30, "drain")
    if drain.poll() is not None:
        raise NotSetUp("the drain has ended too soon")
    drain.wait(90) if CONTROL else drain.send_signal(signal.SIGSTOP)
    until(lambda: state() == "DRAINED", 90, "drained node")
    c.kill(4), c.wipe(4), c.start(4)
    until(lambda: state() == "STEPPING", 90, "work for the new node")
    drain.send_signal(signal.SIGCONT)
    drain.wait(90)
    now = until(state, 30, "answer")
    told = f"the command ends with {drain.returncode}, and the new node is {now}"
    return told if now in ("DRAINING", "DRAINED") else ("ok", told)


main(case)
