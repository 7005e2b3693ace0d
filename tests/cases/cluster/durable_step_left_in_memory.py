"""The one machine with a disk is replaced on a cluster whose other nodes use tmpfs; a step confirmed as
durable then dies in a power cut.

Class: lost data
Promise: P11, P15, P79; commands.md: "Where only some machines have a disk, every shard gets a copy on one
  that has room"
"""

import time

from _rig import CONTROL, Cluster, compiled, main, until


def case(folder):
    c = Cluster(folder, 3, spare=3, in_memory=[] if CONTROL else [2, 3])
    c.env["HALO_ALLOW_MEMORY"] = "1"  # Without it, one disk confirms nothing.
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=50", "--save-every=0")
    saved = [event for event in c.finish(run) if event["event"] == "saved"][-1]
    if not saved["durable"]:
        return "ok", "the step was not called durable"
    c.kill(1), c.wipe(1)
    until(
        lambda: len(c.status().get("nodes", [])) == 2
        and all(len(nodes) == 2 for nodes in c.files(run, 50).values()),
        40,
    )
    c.start(4, 5, 6), c.await_nodes(5)

    def on_disk():
        return all(set(nodes) - c.in_memory for nodes in c.files(run, 50).values())

    time.sleep(10), until(on_disk, 35)
    verified = c.call("verify").returncode
    c.power_cut(), c.await_nodes(5)
    export = c.call("export", "--format=csv", "--out", folder / "step.csv")
    if export.returncode != 0:
        return (
            f"step 50 was durable, three disks had been there for 45 s, and verify gave {verified}; "
            f"after a power cut: {export.brief[:260]}"
        )
    return "ok", "the step has outlived the power cut"


main(case)
