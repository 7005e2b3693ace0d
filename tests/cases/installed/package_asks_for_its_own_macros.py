"""With the wheel or the tarball, `halo run MODEL.cpp --from` an archive of ae355da is refused until one
states some sixty macros of Random123, though the model tests none.

Class: broken promise
Promise: P76; docs/upgrading.md: halo asks only "if your files test a macro"
"""

import os
import shutil

from _common import CONTROL, HALO, HERE, Bug, events, halo, main
from _package import compiler_of, package


def case():
    shutil.copy(HERE / "walk.cpp", ".")
    old = os.path.join(os.environ["HALO_RELEASES"], "ae355da/build/bin/halo")
    halo("run", "walk.cpp", "--seed", 1, "--steps", 5, "--threads", 1, "--dir", "old", program=old)
    halo("archive", "old", "--out", "archive", program=old)
    program = HALO if CONTROL else package()
    os.environ["HALO_CXX"] = compiler_of(program)  # which states that the old run had no options
    done = halo(
        "run",
        "walk.cpp",
        "--from",
        "archive",
        "--steps",
        10,
        "--threads",
        1,
        "--dir",
        "new",
        "--json",
        check=False,
        program=program,
    )
    if done.returncode != 0:
        raise Bug(f"a model without macros is refused, with exit {done.returncode}: {done.stderr[:250]}")
    return f"the run went on to step {events(done)[-1]['step']}"


main(case)
