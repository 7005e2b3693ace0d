"""A run's folder lacks its recorded rows, as a copy that was made while the run went on can. `halo resume`
steps it to its end and says "Done", exit 0, but leaves the rows lost. Only a resume with no step to make
recomputes them.

Class: broken promise
Promise: P96, P17; recording.md: "the cluster or `halo resume` recomputes them"
"""

from pathlib import Path

from _common import CONTROL, attempt, main, must


def case():
    must(
        "run",
        "epidemic",
        "--seed=1",
        "--steps=20",
        "--frames=every=10,sample=0.1",
        "--threads=1",
        "--dir=run",
    )
    for file in Path("run").glob("nodes/0/vault/*/r*"):
        file.unlink()
    resumed = attempt("resume", "run", f"--steps={20 if CONTROL else 40}", "--threads=1")
    after = attempt("verify", "run")
    return after.code != 0, f"resume exits {resumed.code}, and then verify {after.code}: {after.why}"


main(case)
