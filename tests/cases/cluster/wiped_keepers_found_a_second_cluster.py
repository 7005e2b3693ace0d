"""The keepers lose their disks while the other machines are away; a `submit` with unused files founds a
second, empty cluster, which denies the first one's runs.

Class: wrong answer
Promise: P24, P32
"""

import shutil

from _rig import CONTROL, Cluster, compiled, main


def case(folder):
    c, model = Cluster(folder, 5), compiled(folder)
    c.env["XDG_STATE_HOME"] = str(folder / "state")
    shutil.copytree(folder / "keys", folder / "unused")
    c.start(), c.await_nodes()
    c.finish(first := c.submit(model, "--seed=1", "--steps=10"))
    c.kill(*c.nodes), c.wipe(1, 2, 3)
    if not CONTROL:
        shutil.rmtree(folder / "keys")
        (folder / "unused").rename(folder / "keys")
    c.start(1, 2, 3)
    second = c.call("submit", model, "--seed=2", "--steps=10", "--timeout=60")
    if second.returncode == 0 and not c.run_status(first):
        return f"a new run is accepted, and the confirmed run {first} is not listed"
    return "ok", second.brief


main(case)
