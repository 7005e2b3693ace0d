"""If $HALO names the `halo` that pip has installed, or any other launcher, `interpret` fails for each
model that uses exp() or `integrate`.

Promise: python/README.md: "The command is the one that `$HALO` names". docs/python.md: `interpret` runs a
model from a script
"""

import shlex
from pathlib import Path

from _common import CONTROL, HALO, interpret_with, main


def case():
    (launcher := Path("venv/bin/halo").absolute()).parent.mkdir(parents=True)
    if CONTROL:
        launcher.symlink_to(HALO)
    else:
        launcher.write_text(f'#!/bin/sh\nexec {shlex.quote(HALO)} "$@"\n')
        launcher.chmod(0o755)
    return interpret_with(launcher)


main(case)
