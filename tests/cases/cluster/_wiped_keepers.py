"""Keepers that lose their disks, and what else they knew, while the other machines are away."""

import shutil

from _rig import CONTROL, Cluster, compiled


def submit_to_wiped_keepers(folder, loses_home):
    c, model = Cluster(folder, 5), compiled(folder)
    c.env["XDG_STATE_HOME"] = str(folder / "state")
    shutil.copytree(folder / "keys", folder / "unused")
    c.start(), c.await_nodes()
    c.finish(first := c.submit(model, "--seed=1", "--steps=10"))
    c.kill(*c.nodes), c.wipe(1, 2, 3)
    if not CONTROL:
        shutil.rmtree(folder / "keys")
        (folder / "unused").rename(folder / "keys")
    if loses_home:
        shutil.rmtree(folder / "state")
    c.start(1, 2, 3)
    second = c.call("submit", model, "--seed=2", "--steps=10", "--timeout=60")
    if second.returncode == 0 and not c.run_status(first):
        return f"a new run is accepted, and the confirmed run {first} is not listed"
    return "ok", second.brief
