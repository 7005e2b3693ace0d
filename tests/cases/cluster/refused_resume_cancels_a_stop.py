"""A `halo stop` is under way, and its client has gone. A `halo resume` with too few --steps is refused with
exit code 2, but cancels the stop all the same, and the run goes on to its end.

Class: broken promise
Promise: P26 ("a refused command changes nothing")
Cause: `ClientService::resume` calls `RunJob::drop_stops` before it has checked the request.
"""

from _rig import CONTROL, Cluster, NotSetUp, compiled, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    away = c.start_with_latecomer()
    words = ["--seed=1", "--steps=600", "--save-every=600", "--keep=20", "--copies=4", *sets(nap_us=20000)]
    watcher = c.watch(run := c.submit(compiled(folder), *words))
    until(lambda: watcher.last() == 20 and watcher.last("progress") > 30, 60, "progress")
    c.pause(away)
    if (stop := c.call("stop", "--timeout=5")).returncode != 1:
        raise NotSetUp(f"the stop did not give up: {stop.brief}")
    if not CONTROL and (resume := c.call("resume", "--steps=10")).returncode != 2:
        raise NotSetUp(f"the resume was not refused: {resume.brief}")
    c.wake(away)
    until(lambda: c.run_status(run).get("phase", "RUN_ACTIVE") != "RUN_ACTIVE", 120, "end of the run")
    end = c.run_status(run)
    told = f"the run is {end['phase']} at step {end['saved_step']}"
    return ("ok", told) if end["phase"] == "RUN_STOPPED" else f"after a refused resume {told}"


main(case)
