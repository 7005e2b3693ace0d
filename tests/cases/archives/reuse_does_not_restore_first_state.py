"""A local run that began `--from` an archive loses its first state and a kept step; the same `halo run
--reuse` does not store the first state again, and `halo resume` waits for ever.

Class: hang or crash
Promise: P13 ("the same `submit` stores it again"), P17, P44
"""

from pathlib import Path

from _common import CONTROL, attempt, main, must


def case():
    must("run", "epidemic", "--seed=1", "--steps=20", "--threads=1", "--dir=first")
    must("archive", "first", "--out=archive")
    command = ("run", "--from=archive", "--steps=40", "--keep=30", "--threads=1", "--dir=run", "--reuse")
    must(*command)
    for shard in Path("run").glob("nodes/0/vault/*/" + ("30-*.piece" if CONTROL else "[23]0-*.piece")):
        shard.unlink()
    again = attempt(*command, timeout=60)
    resumed = attempt("resume", "run", "--threads=1", timeout=60)
    if attempt("verify", "run").code == 0:
        return False, "the run is whole again"
    if resumed.code not in (0, None):
        return False, "resume ends, and says: " + resumed.why
    return (
        True,
        (
            f"--reuse exits {again.code}; resume: {resumed.why}; it said "
            f"'{resumed.err.strip().splitlines()[-1]}'"
        ),
    )


main(case)
