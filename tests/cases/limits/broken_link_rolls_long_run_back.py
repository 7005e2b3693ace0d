"""A run with 100 observables is 7,000 steps past its last save; one connection breaks, once, and all nodes
go back to that save, for a reason that no page lists.

Promise: P102 (a connection that breaks repeats no step; faults.md, "When no step is repeated", lists the
exceptions). By reading, P103 and the coordinator's part of P101 fail likewise
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, until


def case(folder):
    model, c = compiled(folder, "lags"), Cluster(folder, 4)
    c.start(), c.await_nodes()
    watcher = c.watch(
        c.submit(model, "--seed=1", "--steps=15000", "--save-every=15000", "--nodes=4", "--set=sums=100")
    )
    one, other = [n for n in c.nodes if n != c.leader()][:2]
    until(lambda: watcher.last("progress") > (500 if CONTROL else 7000), 150, "step to strike at")
    step = watcher.last("progress")
    c.break_connections(one, other)
    until(lambda: watcher.of("done") or watcher.of("recovery"), 100, "end of the run")
    if "broke" not in c.logs():
        raise NotSetUp("no link broke")
    if not watcher.of("recovery"):
        return "ok", f"a connection that broke at step {step} repeated no step"
    why = [line.split(": ", 2)[-1] for line in c.logs().splitlines() if "cannot go on from" in line]
    return (
        f"a connection that broke at step {step} sent the run back to step "
        f"{watcher.of('recovery')[0]['from_step']}: {why}"
    )


main(case)
