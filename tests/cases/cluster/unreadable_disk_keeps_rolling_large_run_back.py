"""One node of six gets a disk that takes writes but fails reads; a run of 430,000 agents then rolls back at
save after save, and the node is never left out.

Class: hang or crash
Promise: P36 (one bad node does not hold up a run that the others could do), P64 (a disk that fails during its
  own node's save costs one rollback)
"""

import os
import time

from _rig import CONTROL, HERE, Cluster, main, sets, sh, until


def case(folder):
    sh(f"gcc -O2 -shared -fPIC -o {folder}/bad.so {HERE}/bad_reads.c -ldl")
    c = Cluster(folder, 6)
    c.start(1, 2, 3, 4, 5), c.await_nodes(5)
    c.envs[6] = {
        "LD_PRELOAD": f"{folder}/bad.so",
        "BAD_UNDER": f"{c.data(6)}/",
        "BAD_WHILE": f"{folder}/is_bad",
    }
    c.start(6), c.await_nodes()
    watcher = c.watch(
        c.submit(
            "tumour",
            "--seed=1",
            "--steps=1200",
            "--nodes=6",
            "--save-every=200",
            *sets(side=os.environ.get("SIDE", 72), tumour_side=6),
        )
    )
    until(lambda: watcher.last("progress") > 0, 60, "step")
    if not CONTROL:
        (folder / "is_bad").touch()
    began = time.time()

    def failures():
        return [event for event in watcher.of("recovery") if "was not saved" in event["reason"]]

    until(
        lambda: watcher.process.poll() is not None or len(watcher.of("recovery")) >= 6, 220, "end of the run"
    )
    watcher.thread.join(1)
    figures = (
        f"rollbacks to steps {[e['from_step'] for e in watcher.of('recovery')]} and saved steps "
        f"{[e['step'] for e in watcher.of('saved')]} in {time.time() - began:.0f} s"
    )
    if len(failures()) > 1 or not watcher.of("done"):
        return f"one unreadable disk of six gave {figures}: {(failures() or [{}])[-1].get('reason')}"
    return "ok", "the run finished, with " + figures


main(case)
