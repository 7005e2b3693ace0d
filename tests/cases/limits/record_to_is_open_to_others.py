"""`halo reference --record-to DIR` writes an archive that every user of the machine can read, with the rows
and the model's sources.

Class: security
Promise: P50; SECURITY.md, "Whatever the umask, only their owner can read a node's data, a run's folder and an
  archive"
"""

from _limits import CONTROL, JUMPERS, ONE, halo, main, open_to_others


def case():
    scenario = (*JUMPERS, "--steps=4", "--frames=every=2")
    if CONTROL:
        halo("run", *scenario, *ONE, "--dir=run")
        halo("archive", "run", "--out=rows")
    else:
        halo("reference", *scenario, "--record-to=rows")
    halo("export", "rows", "--table=frames", "--format=csv", "--out=frames.csv")
    found = open_to_others("rows", 0o066)
    return (
        f"BUG: others can read {len(found)} files and folders: {found[:3]}"
        if found
        else "ok: only the owner can read it"
    )


main(case)
