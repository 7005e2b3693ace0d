"""A run that 1c83617 began with `--from` loses a kept step; `halo resume` cannot recompute it, though the
model's bits are unchanged, and locks out the old release that could.

Class: lost data
Promise: P17, P14, P76; upgrading.md: such a run "draws other random numbers from there on", not before
"""

from pathlib import Path

from _common import CONTROL, NoCase, attempt, main, must, release


def case():
    old = release("ae355da" if CONTROL else "1c83617")
    must("run", "epidemic", "--seed=1", "--steps=20", "--threads=1", "--dir=first", program=old)
    saved = must(
        "run", "--from=first", "--steps=40", "--keep=30", "--threads=1", "--dir=run", "--json", program=old
    ).done
    if saved["digest"] != must("reference", "epidemic", "--seed=1", "--steps=40", "--json").done["digest"]:
        raise NoCase("the releases give other bits")
    for shard in Path("run").glob("nodes/0/vault/*/30-*.piece"):
        shard.unlink()
    resumed = attempt("resume", "run", "--threads=1", timeout=100)
    if attempt("verify", "run", "--step=30").code != 0:
        return True, f"step 30 stays lost; resume exits {resumed.code}: {resumed.why}"
    return False, "step 30 has been recomputed"


main(case)
