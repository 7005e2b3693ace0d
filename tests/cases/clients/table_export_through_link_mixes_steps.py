"""Through a link, an export with --table replaces a VTKHDF export's agents, and leaves its lines and grid of
another step.

Class: wrong answer (0.2.0 has it too; mended only without the link)
Promise: P164; docs/files.md: the other files "of a VTKHDF export are named after the link, so it is refused
  if that file has others of its own", and "The files of an export are all of one step"
"""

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
        "--keep",
        10,
        "--frames",
        "every=10",
        "--threads",
        2,
        "--dir",
        "run",
    )
    halo("export", "run", "--format", "vtkhdf", "--out", out := Path("store/t.vtkhdf"))
    Path("latest.vtkhdf").symlink_to(out)
    before = {file: file.read_bytes() for file in out.parent.iterdir()}
    table = [] if CONTROL else ["--table", "frames"]
    done = halo(
        "export", "run", *table, "--step", 10, "--format", "vtkhdf", "--out", "latest.vtkhdf", check=False
    )
    assert done.returncode in (0, 2), done.stderr
    stale = sorted(file.name for file, old in before.items() if file.exists() and file.read_bytes() == old)
    if stale and out.name not in stale:
        raise Bug(f"beside the agents of step 10 lie these files of step 40: {', '.join(stale)}")
    return "no file of step 40 is beside one of step 10"


main(case)
