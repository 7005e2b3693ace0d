"""A model is linked with another version of the user's library, by HALO_CXX; `halo run --reuse` calls it the
same run, and reports the result of the first version.

Class: wrong answer
Promise: P1, P191: a run gives the reference's bits, and only the same run is reused
Cause: build_text (identity.cpp) takes the preprocessed text for the whole build, though the compiler's
  command also goes to the linker.
"""

import os
import subprocess
from pathlib import Path

from _common import CONTROL, attempt, main, model, must

EDITS = {"struct Cell {": "double rate();\n\nstruct Cell {", "self->size += growth;": "self->size += rate();"}


def linking(version, rate):
    Path(f"{version}.cpp").write_text(f"double rate() {{ return {rate}; }}\n")
    subprocess.run(["g++", "-fPIC", "-c", f"{version}.cpp"], check=True)
    return os.environ | {"HALO_CXX": f"g++ -Wl,{os.getcwd()}/{version}.o"}


def case():
    words = (model("colony.cpp", edit=EDITS), "--seed=1", "--steps=5", "--json")
    first, second = linking("first", 1), linking("second", 1 if CONTROL else 2)
    must("run", *words, "--threads=1", "--dir=run", "--reuse", env=first)
    again = attempt("run", *words, "--threads=1", "--dir=run", "--reuse", env=second)
    if again.code == 2:
        return False, "refused: " + again.why
    got, right = again.done["digest"], must("reference", *words, env=second).done["digest"]
    return got != right, f"the run has {got}, and the reference {right}"


main(case)
