"""A node is killed, and the spare that replaces it has a link of 20 Mbit/s; while the region flows to it
at that link's full speed, the coordinator says that "all nodes were waiting", and rolls all of them back.

Promise: P103 (with a replacement, no other node goes back; faults.md lists the exceptions, and a slow link
is none)
"""

import json
import subprocess

from _rig import CONTROL, Cluster, NotSetUp, main, until


def case(folder):
    c = Cluster(folder, 5, spare=1)
    c.start(), c.await_nodes()
    c.throttle(6, "1gbit" if CONTROL else "20mbit"), c.start(6, spare=True), c.await_nodes(6)
    watcher = c.watch(
        c.submit(
            "spheres", "--seed=1", "--steps=100000", "--save-every=100000", "--nodes=5", "--set=side=132"
        )
    )
    until(lambda: watcher.last("progress") > 10, 100, "step 10")
    c.kill(max({1, 2, 3, 4, 5} - {c.leader()}))
    until(lambda: "epoch 2 " in c.logs(), 60, "second epoch")
    if "replays" not in c.logs():
        return "ok", "the slow spare was not chosen for a replay"
    until(lambda: "has replayed" in c.logs() or "epoch 2 ends" in c.logs(), 150, "end of the replay")
    if "has replayed" in c.logs():
        return "ok", "the lost region was replayed"
    why = c.logs().split("epoch 2 ends: ")[1].splitlines()[0]
    if "were waiting" not in why:
        raise NotSetUp(f"the replay ended thus: {why}")
    sent = json.loads(subprocess.check_output(["ip", "-s", "-j", "link", "show", "v6"]))[0]["stats64"]["tx"][
        "bytes"
    ]
    return f"a replay was given up after {sent >> 20} MiB had reached the spare: {why}"


main(case)
