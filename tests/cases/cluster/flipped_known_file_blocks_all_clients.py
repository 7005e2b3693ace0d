"""One bit flips in one client's keys/known.toml; after its next `halo status`, a sound cluster answers no
client at all.

Class: hang or crash
Promise: P37 (no "client or damaged file" makes a node hang), P14 (the last saved step stays readable), P38
"""

import shutil
import time

from _rig import CONTROL, Cluster, compiled, flip, halo, main


def case(folder):
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    run = c.submit(compiled(folder), "--seed=1", "--steps=20")
    c.finish(run)
    laptop = folder / "laptop"
    shutil.copytree(folder / "keys", laptop / "keys"), shutil.copy(c.file, laptop)
    known = laptop / "keys" / "known.toml"
    at = known.read_bytes().find(str(run).encode())
    if not CONTROL:
        flip(known, at + 5 if at >= 0 else None, 0x01)
    halo("status", "--cluster", laptop / "cluster.toml", "--timeout=5")
    shutil.rmtree(laptop)
    time.sleep(30)
    export = c.call("export", "--format=csv", "--out", folder / "step.csv", "--timeout=45")
    if export.returncode != 0:
        return f"75 s later another client, with sound files, gets {export.brief}"
    return "ok", "another client can export the run"


main(case)
