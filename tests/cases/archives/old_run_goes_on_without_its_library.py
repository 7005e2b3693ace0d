"""A run of 0.2.0 has a plug-in that links the user's own code, which replaces a weak default in the model.
`halo resume` builds the stored sources without that code, and goes on with the default: exit code 0, and only
the warning that every upgrade gets. The run then keeps that other model.

Class: wrong answer
Promise: P1, P177; compiling.md: "A model cannot be built again if ... it links a library of its own"
"""

import os
from pathlib import Path

from _common import CONTROL, attempt, main, model, must, release


def case():
    default = "[[gnu::weak]] double pace() { return 0.1; }\nstruct Dosed {"
    source = model("dosed.cpp", edit={"struct Dosed {": default, "? 0.1 :": "? pace() :"})
    Path("library.cpp").write_text("double pace() { return 0.25; }\n")
    must("-fPIC", "-c", "library.cpp", program="g++")
    linking = os.environ | {"HALO_CXX": "g++" if CONTROL else f"g++ -Wl,{Path('library.o').absolute()}"}
    run = (source, "--seed=1", "--json")
    must("run", *run, "--steps=10", "--dir=run", "--threads=1", program=release("3a395005"), env=linking)
    right = must("reference", *run, "--steps=20", env=linking).done["digest"]
    resumed = attempt("resume", "run", "--steps=20", "--threads=1", "--json")
    if resumed.code == 0 and resumed.done["digest"] != right:
        return True, f"the run went on without its library, to {resumed.done['digest']} and not {right}"
    return False, "the run goes on with its own model, or is refused"


main(case)
