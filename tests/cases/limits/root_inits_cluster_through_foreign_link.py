"""Root gives `halo cluster init --out` a path through another user's link, and writes the cluster's file and
its key wherever that user has aimed it.

Class: security
Promise: P71 ("Root writes no `--out` through another user's link"); SECURITY.md, "Running as root"
"""

import os
from pathlib import Path

from _limits import CONTROL, halo, main


def case():
    private, home = Path("private").absolute(), Path("home")
    private.mkdir(0o700), home.mkdir()
    (home / "cluster").symlink_to(private)
    if not CONTROL:
        os.chown(home, 65534, 65534), os.lchown(home / "cluster", 65534, 65534)
    hosts = ("127.0.0.2", "127.0.0.3", "127.0.0.4")
    done = halo("cluster", "init", *hosts, "--out=home/cluster/cluster.toml", code=0 if CONTROL else None)
    written = sorted(str(path.relative_to(private)) for path in private.rglob("*"))
    if written and not CONTROL:
        return f"BUG: root has followed another user's link, and written {written} in a folder of its own"
    return f"ok: exit {done.code}"


main(case)
