"""A run with 100 observables and next to no state is 4,000 steps past its last save when one connection
breaks; as the nodes are adopted each takes 250 MiB more, and the coordinator 500 MiB, far past its
--memory-limit.

Promise: P41 (a node keeps within `--memory-limit`; memory does not grow with the steps). Where a cgroup
holds that limit, the kernel ends the node
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, until

LIMIT_MIB = 400


def case(folder):
    model, c = compiled(folder, "lags"), Cluster(folder, 4)
    c.start(memory_limit=f"{LIMIT_MIB}MiB"), c.await_nodes()
    watcher = c.watch(
        c.submit(model, "--seed=1", "--steps=9000", "--save-every=9000", "--nodes=4", "--set=sums=100")
    )
    one, other = [n for n in c.nodes if n != c.leader()][:2]
    until(lambda: watcher.last("progress") > 3500, 150, "step 3,500")
    if not CONTROL:
        c.break_connections(one, other)
    until(lambda: watcher.of("done"), 100, "end of the run")
    if not CONTROL and "broke" not in c.logs():
        raise NotSetUp("no link broke")
    peaks = [c.peak_mib(n) for n in c.nodes]
    figures = f"under a limit of {LIMIT_MIB} MiB, the nodes took {peaks} MiB"
    return figures if max(peaks) > LIMIT_MIB else ("ok", figures)


main(case)
