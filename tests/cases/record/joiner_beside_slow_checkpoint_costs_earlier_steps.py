"""The disks are slow, so the checkpoint for a newcomer takes over 30 s; the node joins without it, and
when it is killed the run goes back to step 0.

Promise: P62 (if a joiner fails soon it does not cost the steps before its joining)
"""

import time

from _rig import CONTROL, HERE, Cluster, NotSetUp, compiled, least_step_after, main, sets, sh, until


def case(folder):
    sh(f"cc -shared -fPIC -O1 -o {folder}/slow.so {HERE}/_slow.c -ldl")
    plugin, c, slow = compiled(folder), Cluster(folder, 3, spare=1), folder / "slow"
    for n in c.nodes:
        c.envs[n] = {
            "LD_PRELOAD": f"{folder}/slow.so",
            "SLOW_UNDER": str(c.data(n)),
            "SLOW_WHILE": str(slow),
            "SLOW_RATE": "60000",
        }
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(
            plugin,
            "--seed=1",
            "--steps=100000",
            "--save-every=50000",
            *sets(nap_us=30000, records=0, plants=90000, side=200, lag=0, grid=0),
        )
    )
    until(lambda: watcher.last("progress") > 60, 90, "progress")
    if not CONTROL:
        slow.touch()
    joined, seen, began = watcher.last("progress"), len(watcher.events), time.time()
    c.start(4)
    if not until(lambda: 4 in c.stepping(), 100):
        slow.unlink(missing_ok=True)
        until(lambda: 4 in c.stepping(), 60, "joiner at work")
    waited = time.time() - began
    if watcher.of("recovery"):
        raise NotSetUp(f"the slow disks alone cost a recovery: {watcher.of('recovery')}")
    c.kill(4)
    until(lambda: watcher.of("recovery"), 60, "recovery")
    slow.unlink(missing_ok=True)
    least = least_step_after(watcher, seen)
    text = (
        f"the node was started at step {joined}, and stepped {waited:.0f} s later; after "
        f"{[event['reason'] for event in watcher.of('recovery')]} the run was at step {least}"
    )
    return text if least < joined else ("ok", text)


main(case)
