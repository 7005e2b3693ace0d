"""clang++ built a run's model; a sweep that starts there, and names the same source, builds it with g++ and
is then refused for that.

Class: broken promise
Promise: commands.md: "To go on with the same sources, halo uses the origin's family of compiler"
Cause: frozen (sweeps.py) builds the plug-in with no regard to `start`.
"""

import os

from _common import CONTROL, HERE, Bug, main

import halosim


def case():
    source = HERE.parent / "archives/colony.cpp"
    os.environ["HALO_CXX"] = "clang++"
    origin = halosim.run(source, seed=1, steps=5, threads=1)
    del os.environ["HALO_CXX"]
    try:
        if CONTROL:
            origin.branch(model=source, steps=8, parameters={"growth": 0.1}, threads=1)
        else:
            halosim.sweep(source, start=origin, steps=8, parameters={"growth": [0.1, 0.2]}, at_once=1)
    except halosim.BadInput as error:
        raise Bug(f"refused: {error}") from None
    return "the branches have run"


main(case)
