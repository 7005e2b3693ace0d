"""A finished run is told as saved on shared storage. Two machines with disks of their own join, and the first
nodes are restarted in turn. Its shards are then deleted from the shared storage as surplus, so once the
machines have gone, its kept steps cannot be read there.

Class: lost data
Promise: P130 (a step there outlives "the loss of any machines", and is read from `--data` "after all nodes
  have ended"), P79, P14
Cause: `surplus_holder` counts shared storage as one durable place like any disk, and takes the copy from the
  one with least room, even if it is the last on the shared storage of a step that was told as `shared`.

The control restarts no node.
"""

import time

from _rig import CONTROL, HERE, Cluster, NotSetUp, compiled, halo, main, sh, until

SHARING = (1, 2, 3)


def case(folder):
    # The shared file system has less room than the disks.
    c = Cluster(folder, 3, spare=2)
    sh(f"mount -t tmpfs -o size=3g shared {c.data(1).parent}")
    sh(f"cc -shared -fPIC -o {folder}/shared.so {HERE}/shared_mount.c -ldl")
    c.envs = {n: {"LD_PRELOAD": str(folder / "shared.so")} for n in SHARING}
    own_data, shared = c.data, c.data(1)
    c.data = lambda n: shared if n in SHARING else own_data(n)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=20", "--keep-every=1", "--nodes=3")
    if {event["storage"] for event in c.finish(run) if event["event"] == "saved"} != {"shared"}:
        raise NotSetUp("the steps were not told as shared")

    c.start(4, 5), c.await_nodes(5)
    for n in () if CONTROL else SHARING:
        time.sleep(35 if n == 1 else 0)
        c.kill(n), time.sleep(12), c.start(n), c.await_nodes(5)

    def deleted():
        return [name for name, nodes in c.files(run).items() if not set(nodes) & set(SHARING)]

    until(deleted, 60), time.sleep(5)
    c.kill(*c.procs), c.wipe(4, 5)
    for step in range(1, 21):
        export = halo("export", shared, f"--step={step}", "--format=csv", "--out", folder / f"{step}.csv")
        if export.returncode != 0:
            return f"the shared storage no longer gives step {step}: {export.brief}"
    return "ok", "the shared storage gives every step"


main(case)
