"""A run with --save-every loses a node for the second time; the next step is announced as on 2 machines
while its rows have one copy.

Class: broken promise
Promise: P96 with P10; recording.md: rows "have as many copies before the step is announced"
"""

import threading
import time

from _rig import CONTROL, Cluster, NotSetUp, Watcher, compiled, main, sets, until

EVERY = 9


def case(folder):
    c = Cluster(folder, 5)
    c.start(), c.await_nodes()
    # A frame is too large to be merged with the next.
    run = c.submit(
        compiled(folder),
        "--seed=1",
        "--steps=100000",
        "--save-every",
        EVERY,
        "--frames=every=3",
        *sets(nap_us=400000, plants=40000, side=120),
    )
    told, victim, frozen = [], [], threading.Event()

    def hear(event):
        if event["event"] == "saved" and victim and not told:
            c.pause(*c.nodes), told.append(event), frozen.set()

    watcher = Watcher(c, ["watch", "--json", "--run", run], hear)
    until(lambda: watcher.last("progress") >= 1, 60, "first step")
    first, second = [n for n in reversed(c.nodes) if n != c.leader()][:2]
    c.kill(first)  # From now on the run stores unannounced checkpoints.

    def stored():
        return max([int(name.split("-")[0]) for name in c.files(run)], default=0)

    until(
        lambda: stored() % EVERY >= EVERY - 4 and watcher.last("progress") % EVERY < EVERY - 1,
        150,
        "checkpoint just before a save",
    )
    time.sleep(0.2)
    if not CONTROL:
        c.kill(second), c.wipe(second), c.start(second)
    lost_at = len(watcher.events)
    victim.append(second)
    if not frozen.wait(90) or not (
        CONTROL or any(e["event"] == "recovery" for e in watcher.events[lost_at - 1 :])
    ):
        raise NotSetUp("no step was saved after a recovery")
    event, manifests = told[0], c.files(run, recorded=True, ending=".manifest")
    newest = {}  # Of several tries at one segment, the last counts.
    for name in manifests:
        step, epoch = name[1:].split("-")[:2]
        newest[int(step)] = max(newest.get(int(step), 0), int(epoch))
    shards = {
        name: set(nodes) - {first}
        for name, nodes in c.files(run, recorded=True).items()
        if any(
            name.startswith(f"r{step}-{epoch}-") for step, epoch in newest.items() if step <= event["step"]
        )
    }
    few = sorted(name for name, nodes in shards.items() if len(nodes) < 2)
    if few:
        return (
            f"step {event['step']} is announced with {event['copies']} copies on {event['machines']} "
            f"machines, but {len(few)} of {len(shards)} shards of its rows are on one, such as {few[0]}"
        )
    return "ok", f"all {len(shards)} shards of rows up to step {event['step']} had two copies"


main(case)
