"""A run's neurons and synapses, as NetworkX and libsonata read them."""

import libsonata
import numpy as np
import pytest

import halosim
from harness import HALO


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALO", str(HALO))
        folder = tmp_path_factory.mktemp("run")
        yield halosim.run("network", seed=1, steps=220, parameters={"neurons": 20}, dir=folder, threads=1)


def test_the_graph_has_every_neuron_and_synapse(run):
    graph, synapses = run.connectome().graph(), run.agents("Synapse")
    ids = graph.nodes(data="id")
    assert len(graph) == 20 and len(synapses) > 10
    edges = [(ids[pre], ids[post], path) for pre, post, path in graph.edges(data="axon_path")]
    assert sorted(edges) == sorted(zip(synapses.pre, synapses.post, synapses.axon_path, strict=True))


def test_libsonata_finds_each_neurons_synapses(run, tmp_path):
    wiring, neurons, synapses = run.connectome(), run.agents("Neuron"), run.agents("Synapse")
    wiring.synapses["delay"] = wiring.synapses.axon_path / 300
    circuit = libsonata.CircuitConfig.from_file(wiring.to_sonata(tmp_path / "circuit"))
    nodes, edges = circuit.node_population("neurons"), circuit.edge_population("synapses")
    assert list(nodes.get_attribute("z", nodes.select_all())) == list(neurons.z)
    for number, id in enumerate(nodes.get_attribute("id", nodes.select_all())):
        for end, found in (("pre", edges.efferent_edges(number)), ("post", edges.afferent_edges(number))):
            assert list(found.flatten()) == list(np.flatnonzero(synapses[end] == id))
    assert list(neurons.id[edges.target_nodes(edges.select_all())]) == list(synapses.post)
    assert list(edges.get_attribute("delay", edges.select_all())) == list(synapses.axon_path / 300)
    with pytest.raises(halosim.BadInput, match="not an empty folder"):
        wiring.to_sonata(tmp_path / "circuit")


def test_a_part_keeps_only_its_own_synapses(run, tmp_path):
    whole = run.connectome()
    part = halosim.Connectome.of(whole.neurons[5:], whole.synapses)
    assert 0 < len(part.synapses) < len(whole.synapses)
    assert list(part.neurons.id[part.synapses.source_node_id]) == list(part.synapses.pre)
    with pytest.raises(halosim.BadInput, match="filtered or sorted"):
        halosim.Connectome(whole.neurons[5:], whole.synapses).to_sonata(tmp_path)
    alone = halosim.Connectome.of(whole.neurons[:1], whole.synapses[:0]).to_sonata(tmp_path)
    assert libsonata.CircuitConfig.from_file(alone).edge_population("synapses").size == 0
