"""A part of the history of a run of ae355da loses every copy; although the model gives the same bits today,
`halo resume` never recomputes it, if agents took up much of a grid.

Class: lost data
Promise: P17, P76 (upgrading.md excuses only steps whose bits differ)
"""

import os
from pathlib import Path

from _common import CONTROL, NoCase, attempt, main, model, must, observables, release


def case():
    os.environ["HALO_CXX"] = "g++"  # which states that the old run had no options
    source = model(
        "colony.cpp",
        edit={
            "// MORE": 'food = world.grid({.name = "food", .voxels = 2});',
            "halo::Observable size": "halo::Grid food;\n  halo::Observable size",
            "share(100)": "share(5)",
            "self->size += growth;": f"self.take_up(food, {0.001 if CONTROL else 0.5});",
        },
    )
    run = (source, "--seed=1", "--steps=3000", "--json")
    old = must("run", *run, "--save-every=500", "--threads=1", "--dir=run", program=release("ae355da")).done
    if must("reference", *run).done["digest"] != old["digest"]:
        raise NoCase("the releases give other bits")
    before = observables("run")
    segments = [
        file for file in Path("run").glob("nodes/0/vault/*/*.blob") if not file.name.startswith("0-0-")
    ]
    if not segments:
        raise NoCase("the history has no segment")
    segments[0].unlink()
    resumed = attempt("resume", "run", "--model", source, "--threads=1", timeout=90)
    if attempt("verify", "run").code != 0:
        return True, f"the history stays lost; resume exits {resumed.code}: {resumed.why}"
    same = observables("run") == before
    return not same, "the history is recomputed" + ("" if same else ", with other rows")


main(case)
