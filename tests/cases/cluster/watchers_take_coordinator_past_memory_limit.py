"""Clients `halo watch` a finished run with a long history; the idle coordinator takes about twice its
--memory-limit to serve them.

Class: broken promise
Promise: P41 (a node keeps within --memory-limit); under a control group or on a small machine also P37 (no
  client makes a node crash)
"""

import subprocess as sp
import time

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, until

LIMIT = 384


def case(folder):
    c = Cluster(folder, 3)
    c.start(memory_limit=f"{LIMIT}MiB"), c.await_nodes()

    def peak():
        return max(
            int(open(f"/proc/{p.pid}/status").read().split("VmHWM:")[1].split()[0]) // 1024
            for p in c.procs.values()
        )

    c.submit(compiled(folder, "census"), "--seed=1", "--steps=1200")
    until(lambda: c.run_status().get("phase") == "RUN_DONE" or time.sleep(1), 120, "finished run")
    before = peak()
    firsts = [1200] * 3 if CONTROL else [0, 400, 800]
    watchers = [
        sp.Popen([HALO, "watch", f"--from={first}"], env=c.env, stdout=sp.DEVNULL) for first in firsts
    ]
    if any([watcher.wait(130) for watcher in watchers]):
        raise NotSetUp("a watch has failed")
    text = (
        f"with --memory-limit {LIMIT}MiB the largest node had taken {before} MiB by the run's end, and "
        f"{peak()} MiB after three watchers"
    )
    return text if peak() > LIMIT else ("ok", text)


main(case)
