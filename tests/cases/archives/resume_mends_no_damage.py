"""A byte flips in a finished run's saved step; `halo resume DIR` says "Done", exits with 0, and leaves the
step unreadable.

Class: broken promise
Promise: P15, P17; saves.md: a last step that has lost every copy is recomputed, "`halo resume` of a finished
  run does so too"
"""

from pathlib import Path

from _common import CONTROL, NoCase, attempt, flip, main, must


def case():
    left = []
    for nodes in (1, 2):
        run = Path(f"run{nodes}")
        must(
            "run",
            "epidemic",
            "--seed=1",
            "--steps=20",
            "--keep=10",
            f"--nodes={nodes}",
            "--threads=1",
            "--dir",
            run,
        )
        shard = sorted(run.glob("nodes/0/vault/*/20-*.piece"))[0]
        shard.unlink() if CONTROL else flip(shard)
        if attempt("verify", run).code != 1:
            raise NoCase("verify does not see the fault")
        resumed = attempt("resume", run, "--threads=1", timeout=80)
        after = attempt("verify", run)
        if after.code != 0:
            left.append(f"{nodes} node(s): resume exits {resumed.code}, then verify says '{after.why}'")
    return bool(left), "; ".join(left) or "resume has mended both folders"


main(case)
