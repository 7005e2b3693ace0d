"""A model with an image of 31 MiB is submitted to a sound cluster with slow links; its nodes and
coordinators are "lost" again and again.

Class: hang or crash
Promise: P35 (a run of a sound model finishes), P23 (no fault was there to tell), P43 (more machines make it
  slower)
"""

import os
import time

from _rig import CONTROL, Cluster, compiled, main, sh, until

MBIT, SIDE, NODES = 100, 320, 9


def case(folder):
    head = str({"descr": "|u1", "fortran_order": False, "shape": (SIDE,) * 3}).ljust(117) + "\n"
    voxels = bytes(SIDE**3) if CONTROL else os.urandom(SIDE**3)  # zeros compress
    (folder / "scan.npy").write_bytes(
        b"\x93NUMPY\x01\x00" + len(head).to_bytes(2, "little") + head.encode() + voxels
    )
    c = Cluster(folder, NODES)
    for n in c.nodes:
        sh(f"ip netns exec n{n} tc qdisc add dev eth0 root tbf rate {MBIT}mbit burst 128kb latency 30ms")
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(compiled(folder, "atlas"), "--seed=1", "--steps=200", f"--set=scan=@{folder}/scan.npy")
    )
    began = time.time()
    is_done = until(lambda: watcher.of("done"), 100)
    text = (
        f"after {time.time() - began:.0f} s the run "
        f"{'is done' if is_done else 'has made no step' if not watcher.of('progress') else 'is not done'}"
    )
    if reasons := [event["reason"][:60] for event in watcher.of("recovery")]:
        return f"{text}; with no fault, it has had {len(reasons)} recoveries: {reasons[:4]}"
    return ("ok", text) if is_done else text


main(case)
