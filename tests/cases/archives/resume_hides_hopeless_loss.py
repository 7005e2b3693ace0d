"""`halo resume` of a finished run says that a lost kept step "is being recomputed", finds that it cannot be,
and then says "Done" and exits with 0.

Class: broken promise
Promise: P65 (a client that waits for what cannot be recomputed "is told what is missing"), P30, P14
"""

from pathlib import Path

from _common import CONTROL, attempt, main, must, release


def case():
    must(
        "run",
        "epidemic" if CONTROL else "network",
        "--seed=1",
        "--steps=12",
        "--keep=6",
        "--threads=1",
        "--dir=run",
        program=release("ae355da"),
    )
    for shard in Path("run").glob("nodes/0/vault/*/6-*.piece"):
        shard.unlink()
    resumed = attempt("resume", "run", "--threads=1", timeout=100)
    if attempt("verify", "run", "--step=6").code == 0:
        return False, "step 6 has been recomputed"
    if resumed.code not in (0, None) or any("step 6" in warning for warning in resumed.warnings):
        return False, "resume tells of the loss"
    return True, f"step 6 stays lost, but resume exits {resumed.code}; its last remark is '{resumed.why}'"


main(case)
