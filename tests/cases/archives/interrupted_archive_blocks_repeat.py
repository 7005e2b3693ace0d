"""`halo archive` that gets SIGTERM or Ctrl-C dies of the signal and leaves its partial files, and the same
command is then refused.

Class: broken promise
Promise: commands.md: "An `archive` that fails removes what it has written"; P84 ("whole or absent, whenever
  its client ... fails")
"""

import subprocess
import time
from pathlib import Path

from _common import CONTROL, HALO, attempt, main, must


def case():
    must("run", "spheres", "--set=side=120", "--seed=1", "--steps=0", "--threads=2", "--dir=run")
    first = subprocess.Popen(
        [HALO, "archive", "run", "--out=archive"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    while first.poll() is None and not any(Path().glob("archive*/*")):
        time.sleep(0.001)
    if not CONTROL:
        first.terminate()
    first.wait(120)
    if not Path("archive/archive.record").exists():
        again = attempt("archive", "run", "--out=archive")
        if again.code != 0:
            return (
                True,
                (
                    f"the first ended with {first.returncode}, and the same command exits {again.code}: "
                    f"{again.why}"
                ),
            )
    return attempt("verify", "archive").code != 0, "the archive is made"


main(case)
