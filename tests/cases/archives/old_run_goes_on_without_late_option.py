"""A run of ae355da was built with a -D that replaces an ordinary word, and matters only after its last saved
step; `halo resume` goes on without it, with exit code 0.

Class: wrong answer
Promise: P7, P77
"""

import os

from _common import CONTROL, attempt, main, model, must, release


def case():
    rule = "int dose = 1; if (self.step() > 10) { int raised = 2; self->size += dose + 0 * raised; }"
    source = model("colony.cpp", edit={"self->size += growth;": rule})
    options = os.environ | {"CXX": "g++ -Draised=dose", "HALO_CXX": "g++ -Draised=dose"}
    run = (source, "--seed=1", "--json")
    must("run", *run, "--steps=10", "--threads=1", "--dir=run", program=release("ae355da"), env=options)
    right = must("reference", *run, "--steps=20", env=options).done["digest"]
    words = ("resume", "run", "--model", source, "--steps=20", "--threads=1", "--json")
    resumed = attempt(*words, env=options if CONTROL else os.environ)
    if resumed.code != 0:
        return "HALO_CXX" not in resumed.err, f"resume refuses: {resumed.why}"
    return resumed.done[
        "digest"
    ] != right, f"step 20 is {resumed.done['digest']}, and with the option {right}"


main(case)
