"""A `halo export` of a run that goes on is paused, and the nodes are restarted one at a time; its step is
deleted, and it fails when it is woken.

Class: broken promise
Promise: P124 ("even if the command is paused or the coordinator changes"); limits.md excepts only nodes that
  "all restart at once"
Cause: a paused reader does not connect to a restarted node, and `GarbageCollector::saves_being_read` kept a
  save only while some member had the reader's own connection.
"""

import signal
import subprocess as sp
import time

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    model = [compiled(folder, "stones"), "--seed=1", *sets(stones=200_000, nap_us=400_000)]
    watcher = c.watch(c.submit(*model, "--steps=10000", "--save-every=5"))
    until(lambda: watcher.last() > 0, 60, "saved step")
    words = [HALO, "export", "--format=stream", "--threads=1", "--out=/dev/stdout"]
    export = sp.Popen(words, env=c.env, stdout=sp.PIPE, stderr=sp.PIPE)
    if not export.stdout.readline():
        raise NotSetUp(f"the export has not begun: {export.stderr.read()}")
    export.send_signal(signal.SIGSTOP)
    for n in c.nodes[1:] if CONTROL else c.nodes:
        c.kill(n), c.start(n)
        step = watcher.last() + 10
        until(lambda step=step: watcher.last() >= step, 60, "step after the restart")
        c.await_nodes()
    time.sleep(35)
    export.send_signal(signal.SIGCONT)
    errors = export.communicate(timeout=120)[1].decode()
    if export.returncode != 0:
        return f"the export ends with {export.returncode}: {errors[:100]}"
    return "ok", "the export is whole"


main(case)
