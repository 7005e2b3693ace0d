"""Of five nodes three have disks and two only memory; when one with a disk is killed, a step is confirmed
with one copy on one disk, though two disks are at work and have room.

Class: broken promise
Promise: P10, P102 (a step is confirmed only when it is synced on two machines); commands.md: where storage is
  mixed, every file gets copies in `--copies` durable places, or in as many as take it
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from _rig import CONTROL, Cluster, compiled, main, sets, until


def send_to_etcd(c, number):
    for n in filter(c.alive, c.nodes):
        for children in Path(f"/proc/{c.procs[n].pid}/task").glob("*/children"):
            with contextlib.suppress(OSError):
                for pid in children.read_text().split():
                    os.kill(int(pid), number)


def case(folder):
    c = Cluster(folder, 5, in_memory=() if CONTROL else (4, 5))
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=1000000", "--save-every=5", *sets(nap_us=20000))
    watcher = c.watch(run)

    def await_saves():
        step = watcher.last()
        until(lambda: watcher.last() >= step + 40, 90, "further save")

    await_saves()
    for turn in range(10):
        leader = c.leader()
        n = [n for n in (1, 2, 3) if n != leader][turn % 2]
        # A slow commit, so that some saves are whole but not yet confirmed when the machine is lost.
        send_to_etcd(c, signal.SIGSTOP), time.sleep(0.5)
        c.kill(n), time.sleep(0.2)
        send_to_etcd(c, signal.SIGCONT), await_saves()
        c.start(n), c.await_nodes(), await_saves()
        for event in watcher.of("saved"):
            if event["machines"] < 2 or not event["durable"]:
                return f"step {event['step']} is confirmed on {event['machines']} machine, beside two disks"
    return "ok", f"each of {len(watcher.of('saved'))} steps was confirmed on two disks"


main(case, 500)
