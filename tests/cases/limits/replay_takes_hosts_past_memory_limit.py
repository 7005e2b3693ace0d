"""The largest node of a cluster is killed during a save, with a spare there; the small nodes replay its
region, each holds its share of that save three times, and all go far past their --memory-limit.

Promise: P41 (a node keeps within `--memory-limit`); faults.md ("A node gives a step up before that takes
it past its limit"). Where a cgroup holds that limit, one loss takes all survivors
"""

from _rig import CONTROL, Cluster, NotSetUp, main, until

LIMIT_MIB, SMALL = 450, (1, 2, 3)


def case(folder):
    c = Cluster(folder, 4, spare=1)
    c.start(*SMALL, memory_limit=f"{LIMIT_MIB}MiB"), c.await_nodes(3)
    (
        c.start(4, threads=4, memory_limit="2GiB"),
        c.start(5, threads=4, memory_limit="2GiB", spare=True),
        c.await_nodes(5),
    )
    watcher = c.watch(
        c.submit(
            "spheres",
            "--seed=1",
            "--steps=100000",
            "--save-every=100000",
            "--keep=20",
            "--nodes=4",
            "--set=side=114",
        )
    )
    until(lambda: watcher.last("progress") > 21, 100, "step 22")
    if watcher.of("saved"):
        raise NotSetUp("the save has ended too soon")
    if not CONTROL:
        c.kill(4)
    until(lambda: watcher.of("saved"), 150, "saved step")
    peaks = [c.peak_mib(n) for n in SMALL]
    figures = f"under a limit of {LIMIT_MIB} MiB, the small nodes took {peaks} MiB"
    return figures if max(peaks) > LIMIT_MIB else ("ok", figures)


main(case)
