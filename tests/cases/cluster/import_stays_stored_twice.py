"""An import loses every copy of its manifest, and the same `submit` stores it again; its first shards stay on
the disks until the run is forgotten.

Class: broken promise
Promise: P20
"""

from _rig import CONTROL, Cluster, halo, main, until


def case(folder):
    c, state = Cluster(folder, 3), folder / "state.h5"
    halo("run", "epidemic", "--seed=1", "--steps=0", "--threads=1", "--dir", folder / "source", must=True)
    halo("export", folder / "source", "--format=hdf5", "--out", state, must=True)
    c.start(), c.await_nodes()
    words = ["epidemic", "--seed=1", "--steps=5", "--import", state]
    c.finish(run := c.submit(*words))
    first = set(c.files(run, 0))
    if not CONTROL:
        c.kill(*c.nodes)
        for name, holders in c.files(run, 0, ending=".manifest").items():
            for n in holders:
                c.path(n, run, name).unlink()
        c.start(), c.await_nodes()
        until(lambda: c.submit(*words) and set(c.files(run, 0)) - first, 90, "the import to be stored again")
    if until(lambda: len(c.files(run, 0)) == len(first), 75):
        return "ok", "the import is stored once"
    return f"the disks have {len(c.files(run, 0))} shards of an import of {len(first)}"


main(case)
