"""A sweep takes two plain observables, `oxygen_above_0.0` and `oxygen_above_0.1`, for the bins of one
histogram.

Class: broken promise
Promise: P47; halosim.sweep "returns their observables", with NAME_bin only "for a histogram"
"""

from _common import CONTROL, HERE, Bug, main


def case():
    import halosim

    runs = halosim.sweep(HERE / "gauges.cpp", seeds=[1], steps=3, parameters={"plain": CONTROL})
    names = ("low", "high") if CONTROL else ("oxygen_above_0.0", "oxygen_above_0.1")
    if missing := [name for name in names if name not in runs and name + "_" not in runs]:
        raise Bug(
            f"the sweep lacks {missing}; it has {list(runs.data_vars)}, with the dimensions {list(runs.dims)}"
        )
    return "both observables are there"


main(case)
