"""A slow `halo export --table` of a running run fails part-way if the coordinator changes: its last segment
is deleted under it.

Class: broken promise
Promise: P94, P87; commands.md: what `export` reads "is not deleted, even if the command is paused or the
  coordinator changes"
"""

import subprocess as sp

from _rig import CONTROL, HALO, Cluster, compiled, halo, main, sets, until


def case(folder):
    c = Cluster(folder, 4)
    c.start(), c.await_nodes()
    model = [compiled(folder), "--seed=1", "--frames=every=10"]
    run = c.submit(*model, "--steps=100000", "--save-every=10", *sets(nap_us=30000))
    first = c.watch(run)
    until(lambda: first.last() >= 150, 60, "saved step")
    c.call("stop", must=True), c.call("resume", must=True)  # The rows so far are now a segment of their own.
    watcher = c.watch(run)
    until(lambda: watcher.last() >= first.last() + 20, 60, "saved step")
    confirmed = watcher.last()
    reader = sp.Popen(
        [HALO, "export", "--table=frames", "--format=csv", "--out=/dev/stdout"],
        env=c.env,
        stdout=sp.PIPE,
        stderr=sp.PIPE,
        text=True,
    )
    text = reader.stdout.readline()  # The command now waits for its pipe.
    if not CONTROL:
        leader = c.leader()
        c.kill(leader), c.start(leader)
    step = watcher.last()
    until(lambda: watcher.last() >= step + 300, 90, "further save")
    text += reader.stdout.read()
    error = " ".join(reader.stderr.read().split())
    halo("reference", *model, "--steps", confirmed, "--record-to", folder / "truth", must=True)
    wanted = halo(
        "export", folder / "truth", "--table=frames", "--format=csv", "--out=/dev/stdout", must=True
    ).stdout
    if reader.wait() != 0 or not text.startswith(wanted):
        return (
            f"exit {reader.returncode} after {text.count(chr(10))} of at least {wanted.count(chr(10))} "
            f"lines: {error[:200]}"
        )
    return "ok", f"all {wanted.count(chr(10))} lines up to step {confirmed} came"


main(case)
