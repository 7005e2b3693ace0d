"""An export is paused, as by Ctrl-Z, while the nodes are restarted in turn. It is woken, and ends with 0.
From then on `halo forget` waits for it, and the run stays until all nodes are restarted at once.

Class: hang
Promise: P20 (`forget` deletes a run that has ended; files leave the disks in 15 s, or 5 minutes if the
  client's machine fell silent); limits.md (forget waits for such a reader "until it wakes")
Cause: a hold that no node has seen end is kept for good (src/cluster/coordinator/upkeep/open_holds.cpp), and
  ClientService::why_not_forgotten now waits for it. A reader that has little left to do ends before it has
  placed its hold again, and tells nobody.
Control: one node is not restarted. With --killed, the paused export is killed and not woken.
"""

import signal
import subprocess as sp
import sys
import time

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, sets


def case(folder):
    c, model = Cluster(folder, 3), compiled(folder)
    c.start(), c.await_nodes()
    run = c.submit(model, "--seed=1", "--steps=1", *sets(plants=20000, side=120))
    c.finish(run)
    export = sp.Popen(
        [HALO, "export", "--format=stream", "--threads=1", "--out=/dev/stdout"],
        env=c.env,
        stdout=sp.PIPE,
        stderr=sp.PIPE,
    )
    if not export.stdout.readline():
        raise NotSetUp(f"the export has not begun: {export.stderr.read()}")
    time.sleep(3)
    export.send_signal(signal.SIGSTOP)
    for n in c.nodes[1:] if CONTROL else c.nodes:
        c.procs[n].terminate(), c.procs[n].wait(60)
        c.start(n), c.await_nodes()
        time.sleep(3)
    export.send_signal(signal.SIGKILL if "--killed" in sys.argv else signal.SIGCONT)
    export.communicate(timeout=60)
    forget = c.call("forget", "--run", run, seconds=100)
    text = f"the export has ended with {export.returncode}; forget: {forget.brief}"
    return ("ok", text) if forget.returncode == 0 else text


main(case)
