"""A colleague who still has halo 0.3.0 gives `submit --forget-earlier` to an upgraded cluster. It is not
refused, nobody is asked, and another user's finished run is deleted.

Promise: commands.md, "Other users' runs": without a terminal such a command is refused "with exit code 2,
and change[s] nothing"; P45; P49 ("a wrong key, version or garbage is refused").
"""

import os
import re

from _rig import CONTROL, HALO, Cluster, NotSetUp, compiled, halo, main, release, sh, until


def case(folder):
    old, model = release("03559665"), compiled(folder, "meadow")
    c = Cluster(folder, 3)
    c.start(), c.await_nodes()
    c.finish(run := c.submit(model, "--seed=1", "--steps=50"))

    folder.chmod(0o755), (home := folder / "colleague").mkdir()
    sh(f"cp -r {c.file} {folder}/keys {home} && chown -R 4242 {home}")
    env = {
        "HOME": str(home),
        "TMPDIR": str(home),
        "PATH": os.environ["PATH"],
        "HALO_CLUSTER": str(home / "cluster.toml"),
    }
    reply = halo(
        "submit",
        "epidemic",
        "--seed=2",
        "--steps=10",
        "--forget-earlier",
        "--timeout=15",
        env=env,
        user=4242,
        cwd=home,
        program=HALO if CONTROL else old,
    )
    if reply.returncode != 0 and not re.search("--any-owner|version|no coordinator", reply.stderr):
        raise NotSetUp(reply.brief)
    if until(lambda: not c.files(run), 25):
        return (
            f"the submission ends with {reply.returncode}, and the other user's run is on no disk: "
            f"{c.call('verify', '--run', run).brief}"
        )
    c.call("verify", "--run", run, must=True)
    return "ok", f"the run is still there: {reply.brief}"


main(case)
