"""A cluster of 0.3.0 is shut down in order while a run is active, and started with this release. Unless
`halo migrate` is done within 15 s, the run fails, and stays failed after it.

Promise: upgrading.md, "A cluster": "`halo stop` the active run, or it goes on from its last saved step";
P61: a run "fails only if none can [load the model] and it has never stepped"; P35.
"""

import shutil
import time

from _rig import CONTROL, HALO, HERE, Cluster, NotSetUp, main, release, until


def case(folder):
    model = shutil.copy(HERE / "_tally.cpp", folder / "tally.cpp")
    c = Cluster(folder, 3, program=release("03559665"))
    c.start(), c.await_nodes()
    watcher = c.watch(
        _run := c.submit(model, "--seed=1", "--steps=1000000", "--save-every=50", "--set=nap_us=20000")
    )
    until(lambda: watcher.last() >= 100, 90, "saved step")
    if CONTROL:
        c.kill(*c.nodes)
    for act in (lambda node: node.terminate(), lambda node: node.wait(60)):
        for node in c.procs.values():
            act(node)
    c.program = HALO
    c.start(), c.await_nodes()
    step = int(c.run_status()["saved_step"])
    time.sleep(30)
    c.call("migrate", c.file, seconds=200, must=True)
    if until(lambda: time.sleep(1) or int(c.run_status().get("saved_step", 0)) > step, 40):
        return "ok", f"the run goes on from step {step}"
    if (status := c.run_status())["phase"] != "RUN_FAILED":
        raise NotSetUp(f"the run is {status['phase']}: {status['reason']}")
    return f"the run had saved step {step}, and has now failed: {status['reason']}"


main(case)
