"""The two machines with disks are away for a minute; the tmpfs nodes recompute a durable step, and the
disks' sound copies are deleted on their return.

Class: lost data
Promise: P11; commands.md: "A step stays, as a kept one does, until a later one is in as many durable places"
"""

import shutil
import sys
import time

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, sh, until

FULL = "--roomy" not in sys.argv


def case(folder):
    c, disks = Cluster(folder, 5, in_memory=[1, 2, 3]), [4, 5]
    for n in disks:
        sh(
            f"truncate -s 400M {folder}/image{n} && mkfs.ext4 -q -m0 {folder}/image{n} && mount -o "
            f"loop {folder}/image{n} {c.data(n).parent}"
        )
    c.env["HALO_ALLOW_MEMORY"] = "1"  # Without it, nothing is recomputed while the disks are away.
    c.start(), c.await_nodes()
    run = c.submit(
        compiled(folder), "--seed=1", "--steps=50", "--save-every=0", "--nodes=5", *sets(nap_us=200000)
    )
    saved = [event for event in c.finish(run) if event["event"] == "saved"][-1]
    told, first = (
        {key: saved[key] for key in ("step", "machines", "storage", "durable")},
        set(c.files(run, 50)),
    )
    if not saved["durable"] or not first:
        raise NotSetUp(f"the event says {told}")
    for n in disks if FULL else []:
        sh(f"fallocate -l {shutil.disk_usage(c.data(n)).free - (100 << 20)} {c.data(n).parent}/other")
    if not CONTROL:
        c.kill(*disks)
        until(lambda: set(c.files(run, 50)) - first, 90), time.sleep(15)
        c.start(*disks)

    def on_disks():
        return [name for name, nodes in c.files(run, 50).items() if set(nodes) & set(disks)]

    until(lambda: not on_disks(), 45)
    left = len(on_disks())
    c.power_cut(), time.sleep(3)
    (
        c.call(
            "cluster",
            "recover",
            "--via",
            c.address(4),
            "--gone",
            *map(c.address, (1, 2, 3)),
            seconds=120,
            must=True,
        ),
        c.await_nodes(),
    )
    export = c.call("export", "--format=csv", "--out", folder / "step.csv")
    if export.returncode != 0 or not left:
        return (
            f"the event said {told}; the disks kept {left} of its {len(first)} shards; after a power "
            f"cut, export gives {export.brief[:260]}"
        )
    return "ok", "the step has outlived the power cut"


main(case, 380)
