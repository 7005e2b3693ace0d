"""A `halo stop` waits, and is out of touch while the coordinator is replaced and the run goes on to fail; it
then prints `stopped` and exits with 0, though no step is saved.

Class: broken promise
Promise: P27; commands.md: "`halo stop` succeeds once the step that the run had reached is saved", and "if the
  run fails meanwhile, so does the command"
Cause: the new coordinator never had the order, and `ClientService::stop` confirms any phase but active,
  without comparing the request's step with the last saved one.
"""

import signal
import subprocess as sp

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, events, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    away = c.start_with_latecomer()
    model = [compiled(folder), "--seed=1", *sets(nap_us=20000, fail_at=600)]
    run = c.submit(*model, "--steps=1000", "--save-every=1000", "--copies=4")
    watcher = c.watch(run)
    leader = c.leader()
    until(lambda: watcher.last("progress") > 20, 60, "progress")
    c.pause(away)
    stop = sp.Popen([HALO, "stop", "--json"], env=c.env, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    if not stop.stderr.readline() or stop.poll() is not None:
        raise NotSetUp("the stop does not wait")
    stop.send_signal(signal.SIGSTOP)
    if not CONTROL:
        c.kill(leader), c.start(leader)
    c.wake(away)
    until(lambda: c.run_status(run).get("phase", "RUN_ACTIVE") != "RUN_ACTIVE", 150, "end of the run")
    stop.send_signal(signal.SIGCONT)
    out = stop.communicate(timeout=90)[0]
    told = f"stop gives {stop.returncode} and {out.strip()}; the run is {c.run_status(run).get('phase')}"
    return told if stop.returncode == 0 and events(out)[-1]["step"] <= 20 else ("ok", told)


main(case)
