"""`halo export ARCHIVE --out ARCHIVE/archive.record` replaces that file with CSV and exits with 0. The
archive cannot be read again.

Class: lost data
Promise: P45 ("No command overwrites or deletes ... a run, unasked"); P84 (a folder with archive.record "no
  longer changes")
"""

from _limits import CONTROL, JUMPERS, ONE, halo, main


def case():
    halo("run", *JUMPERS, "--steps=4", *ONE, "--dir=run")
    halo("archive", "run", "--out=archive")
    export = halo(
        "export",
        "archive",
        "--format=csv",
        "--out",
        "archive/cells.csv" if CONTROL else "archive/archive.record",
        code=None,
    )
    verify = halo("verify", "archive", code=None)
    return (
        "ok: the archive is intact"
        if verify.code == 0
        else f"BUG: export ended with {export.code}, and now: {verify.said}"
    )


main(case)
