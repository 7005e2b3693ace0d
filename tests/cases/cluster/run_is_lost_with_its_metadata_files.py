"""The voters' metadata and a finished run's metadata files are lost; all its other files stay, but `recover`
does not bring it back.

Class: lost data
Promise: P12 ("while a machine that holds its files is left")
"""

import shutil

from _rig import CONTROL, Cluster, compiled, main, until


def case(folder):
    c, model = Cluster(folder, 3), compiled(folder)
    c.start(), c.await_nodes()
    c.finish(run := c.submit(model, "--seed=1", "--steps=10"))
    c.kill(*c.nodes)
    for n in c.nodes:
        shutil.rmtree(c.data(n) / "keeper")
        if not CONTROL:
            (c.data(n) / "entries" / f"{run:016x}").unlink(missing_ok=True)
    c.start()
    c.call("cluster", "recover", seconds=150, must=True)
    if until(lambda: c.run_status(run), 60):
        return "ok", "the run is listed again"
    return f"{len(c.files(run, 10))} shards of step 10 are on the disks, and the run is not listed"


main(case)
