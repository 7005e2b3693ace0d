"""An export is paused, as by Ctrl-Z, and the nodes are restarted in turn; `halo forget` no longer waits
for it, and the export fails when it is woken.

Promise: commands.md: while `export` reads a cluster its step is "not deleted, even if the command is
paused ... `halo forget` and `--forget-earlier` wait for it". limits.md: if nodes "restart in turn, it
loses its step only when the disks run short of room".
"""

import signal
import subprocess as sp
import time

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, main, sets, until


def case(folder, paused_seconds=55):
    c, model = Cluster(folder, 3), compiled(folder, "meadow")
    c.start(), c.await_nodes()
    run = c.submit(model, "--seed=1", "--steps=1", *sets(plants=1500000, side=400))
    c.finish(run)
    export = sp.Popen(
        [HALO, "export", "--format=stream", "--threads=1", "--out=/dev/stdout"],
        env=c.env,
        stdout=sp.PIPE,
        stderr=sp.PIPE,
    )
    if not export.stdout.readline():
        raise NotSetUp(f"the export has not begun: {export.stderr.read()}")
    time.sleep(1)
    export.send_signal(signal.SIGSTOP)
    for n in c.nodes[1:] if CONTROL else c.nodes:
        c.procs[n].terminate(), c.procs[n].wait(60)
        c.start(n), c.await_nodes()
        time.sleep(3)
    forget = sp.Popen([HALO, "forget", "--run", str(run)], env=c.env, stdout=sp.PIPE, stderr=sp.DEVNULL)
    until(lambda: not c.files(run), paused_seconds)
    has_waited = forget.poll() is None
    export.send_signal(signal.SIGCONT)
    errors = export.communicate(timeout=120)[1].decode()
    if export.returncode != 0:
        return (
            f"forget has {'waited' if has_waited else 'not waited'}, and the export ends with "
            f"{export.returncode}: {' '.join(errors.split())[-160:]}"
        )
    if not has_waited:
        raise NotSetUp("forget has not waited, but the export had read all by then")
    return "ok", "forget has waited, and the export is whole"


if __name__ == "__main__":
    main(case)
