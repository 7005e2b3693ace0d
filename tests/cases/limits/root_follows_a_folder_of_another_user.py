"""Root runs a model in a folder whose parent belongs to another user, who can rename it and so redirect
root's writes.

Class: security
Promise: P71
"""

import os
from pathlib import Path

from _limits import CONTROL, JUMPERS, ONE, halo, main


def case():
    Path("theirs/roots").mkdir(parents=True)
    if not CONTROL:
        os.chown("theirs", 65534, 65534)
    done = halo("run", *JUMPERS, "--steps=1", *ONE, "--dir=theirs/roots/run", code=0 if CONTROL else None)
    if done.code == 0 and not CONTROL:
        return "BUG: root has written a run below another user's folder"
    return f"ok: exit {done.code}"


main(case)
