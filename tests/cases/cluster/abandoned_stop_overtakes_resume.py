"""A `halo stop` gives up while a node is frozen, and its user then gives `halo resume`, which succeeds; when
the node returns, the run is stopped all the same, and stays so.

Class: broken promise
Promise: P56 ("a stop stands unless a resume came after it"), P35, P27
Cause: `ClientService::resume` only brings an active run forward, and leaves the order in
  `RunJob::stop_orders_`.
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    away = c.start_with_latecomer()
    run = c.submit(
        compiled(folder), "--seed=1", "--steps=400", "--save-every=400", "--copies=4", *sets(nap_us=20000)
    )
    watcher = c.watch(run)
    until(lambda: watcher.last("progress") > 20, 60, "progress")
    c.pause(away)
    if not CONTROL:
        stop = c.call("stop", "--timeout=5")
        if stop.returncode != 1:
            raise NotSetUp(f"the stop did not give up: {stop.brief}")
    c.call("resume", must=True)
    c.wake(away)
    until(lambda: c.run_status(run).get("phase", "RUN_ACTIVE") != "RUN_ACTIVE", 120, "end of the run")
    end = c.run_status(run)
    if end["phase"] != "RUN_DONE":
        return f"stop gave up, resume gave 0, and the run is {end['phase']} at step {end.get('saved_step')}"
    return "ok", "the run is done"


main(case)
