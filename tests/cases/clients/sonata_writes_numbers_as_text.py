"""`Connectome.to_sonata` writes a weight or a delay as text if its column has one of pandas's nullable
types.

Class: wrong answer
Promise: Connectome: "Add columns to either table, such as a weight or a delay, and they are carried along"
"""

from _common import CONTROL, Bug, main


def case():
    import h5py
    import pandas as pd

    import halosim

    net = halosim.run("network", seed=1, steps=250, parameters={"neurons": 40}, threads=2).connectome()
    assert len(net.synapses)
    net.synapses["syn_weight"] = pd.Series(0.5, net.synapses.index, "float64" if CONTROL else "Float64")
    net.synapses["delay"] = pd.Series(2, net.synapses.index, "int64" if CONTROL else "Int64")
    net.to_sonata("circuit")
    with h5py.File("circuit/edges.h5") as file:
        first = {name: file[f"edges/synapses/0/{name}"][0] for name in ("syn_weight", "delay")}
    if first != {"syn_weight": 0.5, "delay": 2}:
        raise Bug(f"the first of {len(net.synapses)} synapses has {first}")
    return "weights and delays are numbers"


main(case)
