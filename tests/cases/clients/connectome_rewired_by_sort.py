"""Neurons of a Connectome are sorted with a fresh index, and `to_sonata` and `graph` then join the wrong
neurons.

Class: wrong answer
Promise: to_sonata refuses neurons that "have been filtered or sorted"; docs/neurites.md: the commands "give
  the same list"
"""

import contextlib

from _common import CONTROL, Bug, main


def case():
    import h5py

    import halosim

    net = halosim.run("network", seed=1, steps=250, parameters={"neurons": 40}, threads=2).connectome()
    assert len(net.synapses)
    if not CONTROL:
        net.neurons.sort_values("z", ignore_index=True, inplace=True)
    wrong = {}
    with contextlib.suppress(halosim.BadInput):
        net.to_sonata("circuit")
        with h5py.File("circuit/nodes.h5") as nodes, h5py.File("circuit/edges.h5") as edges:
            sources = nodes["nodes/neurons/0/id"][:][edges["edges/synapses/source_node_id"][:].astype(int)]
            wrong["SONATA"] = int((sources != edges["edges/synapses/0/pre"][:]).sum())
    with contextlib.suppress(halosim.BadInput):
        graph = net.graph()
        wrong["graph"] = sum(graph.nodes[source]["id"] != pre for source, _, pre in graph.edges(data="pre"))
    if any(wrong.values()):
        raise Bug(f"of {len(net.synapses)} synapses, so many start at a wrong neuron: {wrong}")
    return "no synapse starts at a wrong neuron"


main(case)
