"""`halo forget` waits for an export, whose machine is then cut off for 22 s; the run is deleted after 16 s,
and the export fails.

Class: broken promise
Promise: P124; commands.md: the step is held "until 30 s after the command has ended or its machine is cut
  off", and "`halo forget` and `--forget-earlier` wait for it"
Cause: `HoldList::runs` leaves out a hold whose connection has broken, although its grace has not ended, and
  cannot tell a command that has ended from one that is cut off.
"""

import subprocess as sp
import time

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, sets


def case(folder):
    c = Cluster(folder, 3, spare=1)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder, "stones"), "--seed=1", "--steps=1", *sets(stones=200_000))
    c.finish(run)
    words = [HALO, "export", "--format=stream", "--threads=1", "--out=/dev/stdout"]
    export = sp.Popen(["nsenter", "--net=/run/netns/n4", *words], env=c.env, stdout=sp.PIPE, stderr=sp.PIPE)
    if not export.stdout.readline():  # The command now waits for its pipe.
        raise NotSetUp(f"the export has not begun: {export.stderr.read()}")
    time.sleep(3)
    forget = sp.Popen([HALO, "forget", f"--run={run}"], env=c.env, stdout=sp.DEVNULL, stderr=sp.PIPE)
    if not forget.stderr.readline() or forget.poll() is not None:
        raise NotSetUp("forget does not wait at all")
    if not CONTROL:
        c.drop([4], c.nodes)
    time.sleep(22)
    c.heal()
    code = forget.poll()
    errors = export.communicate(timeout=120)[1].decode()
    if export.returncode != 0:
        return (
            f"forget gave {code}, and the export then {export.returncode}: {' '.join(errors.split())[:200]}"
        )
    return "ok", "the export is whole"


main(case)
