"""The observables of a run with no step yet lack the model's columns, so `run.observables().infected` raises
AttributeError.

Class: broken promise
Promise: P162; docs/files.md: "the ledger, then each observable"
"""

from _common import CONTROL, Bug, halo, main


def case():
    halo("run", "epidemic", "--seed=1", f"--steps={int(CONTROL)}", "--threads=1", "--dir=run")
    header = halo("export", "run", "--format=observables", "--out=/dev/stdout").stdout.splitlines()[0]
    if "infected" not in header.split(","):
        raise Bug(f"the columns are only {header}")
    return header


main(case)
