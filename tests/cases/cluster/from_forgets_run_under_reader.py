"""`halo submit --from ARCHIVE --forget-earlier` does not wait for a reader of the earlier run, whose export
then fails; the run is gone.

Class: broken promise
Promise: P124; commands.md: "`halo forget` and `--forget-earlier` wait for it"
"""

import subprocess as sp
import time

from _rig import CONTROL, HALO, Cluster, compiled, main


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    model = [compiled(folder), "--seed=1", "--frames=every=2"]
    run = c.submit(*model, "--steps=100", "--keep-every=20", "--save-every=20")
    c.finish(run)
    for steps in (200, 300):  # Each adds a segment of rows.
        c.call("resume", f"--steps={steps}", must=True), c.finish(run)
    c.call("archive", "--out", folder / "kept", must=True)
    words = ["export", f"--run={run}", "--table=frames", "--format=csv", "--out=/dev/stdout"]
    wanted = c.call(*words, must=True).stdout
    reader = sp.Popen([HALO, *words], env=c.env, stdout=sp.PIPE, stderr=sp.PIPE, text=True)
    text = reader.stdout.readline()  # The command now waits for its pipe.
    time.sleep(3)
    source = model[:2] if CONTROL else ["--from", folder / "kept"]
    submit = c.call("submit", *source, "--steps=310", "--forget-earlier", "--timeout=15", seconds=40)
    time.sleep(5)
    text += reader.stdout.read()
    error = " ".join(reader.stderr.read().split())
    if reader.wait() != 0 or text != wanted:
        return (
            f"submit gave {submit.returncode}; the export exits with {reader.returncode} after "
            f"{text.count(chr(10))} of {wanted.count(chr(10))} lines: {error[:200]}"
        )
    return "ok", f"the export is whole; submit: {submit.brief[:200]}"


main(case)
