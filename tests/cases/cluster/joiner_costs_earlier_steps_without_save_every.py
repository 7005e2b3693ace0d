"""A node joins a run that has default saves, and dies a second later; the run goes back to step 0, behind
the step at which it joined.

Class: broken promise
Promise: P62 (if a joiner fails soon it does not cost the steps before its joining)
"""

from _rig import CONTROL, Cluster, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 3, spare=1)
    c.start(), c.await_nodes()
    run = c.submit(
        compiled(folder, "stones"),
        "--seed=1",
        "--steps=1000000",
        *(["--save-every=500000"] if CONTROL else []),
        *sets(stones=200000, noise=128, nap_us=50000),
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 40, 90, "step 40")
    reached = watcher.last("progress")
    c.start(4)
    until(
        lambda: sum(node.get("state") == "STEPPING" for node in c.status().get("nodes", [])) == 4,
        60,
        "joiner at work",
    )
    c.kill(4)
    until(lambda: watcher.of("recovery"), 60, "recovery")
    heard = len(watcher.of("progress"))
    until(lambda: len(watcher.of("progress")) > heard + 3, 90, "stepping run")
    steps = [event["step"] for event in watcher.of("progress")]
    least = min(steps[steps.index(reached) :])
    if least < reached:
        return (
            f"the node was started after step {reached}; its loss took the run back to step "
            f"{watcher.of('recovery')[0]['from_step']}, and it was next seen at {least}"
        )
    return "ok", "no step from before the joining was repeated"


main(case)
