"""A node is added whose firewall keeps out one other node; the run, which had no fault before, goes back to
its last announced step.

Class: broken promise
Promise: P62 (if a joiner "fails soon it does not cost the steps before its joining")
"""

import time

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3, spare=1)
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(
            compiled(folder),
            "--seed=1",
            "--steps=100000",
            "--save-every=50000",
            *sets(nap_us=30000, plants=3000, side=40),
        )
    )
    until(lambda: watcher.last("progress") > 300, 60, "progress")
    if not CONTROL:
        c.split([4], [next(n for n in c.nodes if n != c.leader())])
    joined, seen = watcher.last("progress"), len(watcher.events)
    c.start(4)
    if CONTROL:  # The joiner crashes instead.
        until(
            lambda: [n.get("state") for n in c.status().get("nodes", [])] == ["STEPPING"] * 4,
            60,
            "joiner at work",
        )
        c.kill(4)
    until(lambda: watcher.of("recovery") or watcher.last("progress") > joined + 1500, 100)
    time.sleep(3)
    after = len(watcher.events)
    until(lambda: len(watcher.events) > after + 3, 60, "progress")
    least = min(event["step"] for event in watcher.events[seen:] if event["event"] == "progress")
    text = (
        f"the node was started at step {joined}; after "
        f"{[event['reason'] for event in watcher.of('recovery')]} the run was at step {least}"
    )
    return text if least < joined else ("ok", text)


main(case)
