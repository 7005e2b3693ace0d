"""An export with --table, or of another format, deletes the copies that a user has made of an earlier
export's grid.

Class: lost data (new: 0.2.0 deletes nothing)
Promise: tests/system/test_users_files.py, "halo deletes and replaces only files that it made"; docs/files.md:
  it "removes the other files of the export that it replaces"
"""

import shutil
from pathlib import Path

from _common import CONTROL, Bug, halo, main


def case():
    halo(
        "run",
        "cortex",
        "--set",
        "scale=0.02",
        "--seed",
        1,
        "--steps",
        40,
        "--frames",
        "every=10",
        "--threads",
        2,
        "--dir",
        "run",
    )
    words = ["export", "run", "--format", "vtkhdf", "--out", "t.vtkhdf"]
    halo(*words)
    copies = [
        ("kept-" if CONTROL else "") + name
        for name in ("t.grid.cue.step40.vtkhdf", "t.grid.cue (copy).vtkhdf")
    ]
    for copy in copies:
        shutil.copy("t.grid.cue.vtkhdf", copy)
    done = halo(*words, "--table", "frames", check=False)
    assert done.returncode in (0, 2), done.stderr
    if gone := [copy for copy in copies if not Path(copy).exists()]:
        raise Bug(f"exit {done.returncode}, and the user's {gone} are deleted")
    return "the copies are still there"


main(case)
