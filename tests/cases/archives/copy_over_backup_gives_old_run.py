"""A trial run is copied to a backup; the full run (more steps, with a recording) replaces it by --overwrite,
and is copied over that backup. The mixed folder is not refused: `verify` passes, and `archive` and
`export` silently give the trial.

Class: wrong answer
Promise: P127 ("a folder with files of different runs is refused by every command"); by commands.md another
  --steps, --keep or recording makes another run. P29
"""

import shutil

from _common import CONTROL, attempt, main, must


def case():
    same = ("epidemic", "--seed=1", "--dir=run", "--threads=1", "--json")
    must("run", *same, "--steps=10", "--nodes=3")
    must("resume", "run", "--steps=20", "--threads=1")
    if not CONTROL:
        shutil.copytree("run", "backup")
    done = must(
        "run", *same, "--steps=60", "--keep=40", "--frames=every=20,sample=0.01", "--nodes=1", "--overwrite"
    ).done
    shutil.copytree("run", "backup", dirs_exist_ok=True)  # as `cp -r run/. backup` or `rsync -a run/ backup/`
    verified, archived = attempt("verify", "backup", "--json"), attempt("archive", "backup", "--out=archive")
    if verified.code != 0 and archived.code != 0:
        return False, "the folder is refused: " + archived.why
    (held,) = must("verify", "archive", "--json").events("verified")
    return held["digest"] != done[
        "digest"
    ], f"verify exits {verified.code}; the backup's archive has step {held['step']}, and the run ended at 60"


main(case)
