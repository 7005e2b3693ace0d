"""With the wheel or the tarball, a run that a source build of ae355da made of one's own model cannot be
resumed: its unchanged source "is not the run's model".

Class: broken promise
Promise: P76; docs/upgrading.md, "Going on": "Your own model must be named, once", and only files that differ
  are refused. docs/compiling.md: a run stores the files "other than halo's and the system's"
"""

import os
import shutil

from _common import CONTROL, HALO, HERE, Bug, events, halo, main
from _package import compiler_of, package


def case():
    shutil.copy(HERE / "walk.cpp", ".")
    old = os.path.join(os.environ["HALO_RELEASES"], "ae355da/build/bin/halo")
    halo("run", "walk.cpp", "--seed", 1, "--steps", 5, "--threads", 1, "--dir", "old", program=old)
    program = HALO if CONTROL else package()
    os.environ["HALO_CXX"] = compiler_of(program)  # which states that the old run had no options
    done = halo("resume", "old", "--steps", 10, "--model", "walk.cpp", "--json", check=False, program=program)
    if done.returncode != 0:
        raise Bug(f"the unchanged source is refused, with exit {done.returncode}: {done.stderr.strip()}")
    return f"the run went on to step {events(done)[-1]['step']}"


main(case)
