"""While a slow `halo export` reads one step of a run that goes on, no later save is deleted either; the disks
fill, and the run stands still.

Class: hang or crash
Promise: P41 ("disks and memory do not grow with the steps"), P35; P124 holds only the step that is read
Figures: the disks have room for 16 saves. Beside a quick export they hold 5 at most.
Cause: `HoldingThread::look_for_nodes` asks for the catalogue every 2 s, and `ClientService::catalogue` pins
  the latest save each time, for as long as that connection lasts.
"""

import subprocess as sp

from _disks import DiskCluster
from _rig import CONTROL, HALO, NotSetUp, compiled, main, sets, until

STEPS, TOO_MANY = 20, 12


def case(folder):
    c = DiskCluster(folder, 3, room="500M")
    c.start(), c.await_nodes()
    model = [compiled(folder, "stones"), "--seed=1", *sets(stones=20_000, noise=128, nap_us=2_000_000)]
    run = c.submit(*model, f"--steps={STEPS}", "--save-every=1")
    watcher = c.watch(run)
    until(lambda: watcher.last() > 0, 60, "saved step")
    words = ["export", "--format=stream", "--kinds=Stone", "--threads=1", "--out=/dev/stdout"]
    export = sp.Popen([HALO, *words], env=c.env, stdout=sp.PIPE, stderr=sp.PIPE)
    if not export.stdout.readline():  # The command now waits for its pipe.
        raise NotSetUp(f"the export has not begun: {export.stderr.read()}")
    if CONTROL:
        export.communicate(timeout=60)
    most = []

    def has_ended():
        most[:] = max(most, sorted({int(name.split("-")[0]) for name in c.files(run)}), key=len)
        return watcher.of("done") or (watcher.of("recovery") and len(most) > TOO_MANY)

    until(has_ended, 150)
    if len(most) > TOO_MANY:
        reason = until(lambda: c.run_status(run).get("reason"), 10)
        return f"the disks hold the steps {most}; the run has saved {watcher.last()} of {STEPS}: {reason}"
    if not watcher.of("done"):
        raise NotSetUp("the run is too slow")
    return "ok", f"the disks held at most the steps {most}"


main(case)
