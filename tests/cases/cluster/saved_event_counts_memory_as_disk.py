"""One node of four has its data on tmpfs; `saved` says "2 machines, disk, durable" of a step that has shards
on only one disk.

Class: wrong answer
Promise: P79, P10 ("synced on --copies different machines; `copies` and `machines` say so truly"), P34
"""

import time

from _rig import CONTROL, Cluster, compiled, main


def case(folder):
    c = Cluster(folder, 4, in_memory=[] if CONTROL else [4])
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=50", "--save-every=0", "--nodes=4")
    saved = [event for event in c.finish(run) if event["event"] == "saved"][-1]
    time.sleep(5)
    shards = c.files(run, 50)
    disks = min(len(set(nodes) - c.in_memory) for nodes in shards.values())
    told = {key: saved[key] for key in ("copies", "machines", "storage", "durable")}
    if saved["storage"] == "disk" and disks < saved["machines"]:
        return f"the event says {told}, but a shard is on {disks} disk; node 4 is in memory: {shards}"
    return "ok", f"the event says {told}, and each shard is on {disks} disks"


main(case)
