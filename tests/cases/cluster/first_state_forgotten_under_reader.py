"""A run has an imported first state and no saved step; `halo forget` does not wait for a `halo export` of
that state, and deletes it half-way.

Class: broken promise
Promise: P124; commands.md: "`halo forget` and `--forget-earlier` wait for it"
Cause: `transient_files_of` names no import, so `open_on_cluster` places no hold on such a run.
"""

import subprocess as sp

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, halo, main, sets, until

PLANTS = 3_000_000


def case(folder):
    c = Cluster(folder, 3)
    c.start()
    model = [compiled(folder), "--seed=1", *sets(plants=PLANTS, side=400, fail_at=2 if CONTROL else 1)]
    halo("run", *model, "--steps=1", "--nodes=1", "--threads=2", "--dir", folder / "origin", must=True)
    c.await_nodes()
    run = c.submit("--from", folder / "origin", "--steps=10", "--save-every=1")
    until(lambda: c.run_status(run).get("phase") == "RUN_FAILED", 90, "end of the run")
    if ("saved_step" in c.run_status(run)) != CONTROL:
        raise NotSetUp("the run has failed at another step")
    words = ["export", "--format=csv", "--kinds=Plant", "--threads=1", "--out=/dev/stdout"]
    export = sp.Popen([HALO, *words], env=c.env, stdout=sp.PIPE, stderr=sp.PIPE, bufsize=0)
    if not export.stdout.read(1):
        raise NotSetUp(f"the export has not begun: {export.stderr.read()}")
    forget = c.call("forget", "--run", run, "--timeout=5")
    if forget.returncode == 0:
        until(lambda: not c.files(run), 20)
    rows, errors = export.communicate(timeout=120)
    count = rows.count(b"\n") - 1
    told = f"forget gave {forget.returncode}, and the export {export.returncode} after {count} rows"
    if export.returncode != 0:
        return f"{told} of {PLANTS}: {errors.decode().strip()}"
    return "ok", told


main(case)
