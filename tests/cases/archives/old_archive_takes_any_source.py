"""An archive of 0.1.0 is given a source with another rule, which its own saved steps refute; the run goes on
with that rule, unasked and with exit code 0.

Class: wrong answer
Promise: P7, P77
Cause: only `resume` and `migrate` computed a step again, and only the first that was saved.
"""

import os

from _common import CONTROL, attempt, main, model, must, release


def case():
    os.environ["HALO_CXX"] = "g++" if CONTROL else ""
    source, old = model("colony.cpp"), release("ae355da")
    run = (source, "--seed=1", "--json")
    must("run", *run, "--steps=10", "--save-every=2", "--threads=1", "--dir=run", program=old)
    must("archive", "run", "--out=archive", program=old)
    right = must("reference", *run, "--steps=20").done["digest"]
    later = {"self->size += growth;": "self->size += growth * (self->size < 0.3 ? 1 : 2);"}
    named = source if CONTROL else model("colony.cpp", "other.cpp", edit=later)
    if (migrated := attempt("migrate", "archive", named)).code == 0 and not CONTROL:
        return True, f"migrate stores the other source: {migrated.why}"
    further = attempt("reference", named, "--from=archive", "--steps=20", "--json")
    if further.code == 2 and not CONTROL:
        return "HALO_CXX" not in further.err, f"refused: {further.why}"
    return further.done["digest"] != right, f"step 20 is {further.done['digest']}, and the run's own {right}"


main(case)
