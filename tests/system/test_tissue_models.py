"""The models that are built on the libraries do what their READMEs and docs/validation.md say."""

import dataclasses
import itertools
import os
import shutil
import signal
import subprocess
import sys

import matplotlib.image
import numpy as np
import pandas as pd
import pytest
import scipy.sparse.csgraph
import scipy.spatial

import halosim
from checks import check_equals_reference, joined
from harness import HALO, ROOT, Scenario, halo, reference, run, start_run

THERAPY = "minutes=0.5 side=300 first_radius=70 therapy_radius=71 immune_cells=300"


@pytest.fixture(autouse=True)
def this_build(monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))


def observables(outcome, kind="saved"):
    return {
        name: np.array(values, float) for name, values in joined(outcome.events(kind), "observables").items()
    }


@pytest.mark.parametrize("model", ["monolayer", "network", "spheroid"])
def test_a_model_on_a_library_is_short(model):
    assert len((ROOT / f"models/{model}/{model}.cpp").read_text().splitlines()) < 100


@pytest.mark.parametrize(
    "scenario", [Scenario("network", 240, "neurons=20"), Scenario("spheroid", 400, THERAPY)], ids=str
)
def test_a_lost_node_changes_no_bit(scenario, run_dir):
    """The run has no end until it has recovered, so that it cannot finish before the fault."""
    endless = dataclasses.replace(scenario, steps=10**6)
    with start_run(endless, run_dir, "--nodes", 3, "--save-every", 20) as first:
        first.wait_for("saved", lambda event: event["step"] >= scenario.steps // 2)
        os.kill(first.node_pid(1), signal.SIGKILL)
        back_to = first.wait_for("recovery")["from_step"]
        first.wait_for("saved", lambda event: event["step"] > back_to)
        first.popen.terminate()
        first.finish(code=1)
    steps = max(scenario.steps, first.events("saved")[-1]["step"] + 20)
    rest = halo("resume", run_dir, "--steps", steps, "--nodes", 2, "--threads", 1, "--json")
    check_equals_reference(dataclasses.replace(scenario, steps=steps), first, rest, save_every=20)


def test_eleven_cells_relax_in_openvts_time():
    half_width = observables(reference(Scenario("monolayer", 1000, "experiment=relaxation")), "state")[
        "radius"
    ]
    assert 0.1 * np.argmax(half_width >= 45) == pytest.approx(88.7, abs=0.3)


def test_a_monolayer_without_chance_doubles_in_each_cycle_and_ends_the_run(run_dir):
    outcome = run(Scenario("monolayer", 10**6, "spread=0 minutes=0.5"), run_dir)
    cells = observables(outcome)["cells"]
    assert list(cells[440::890]) == [2**cycles for cycles in range(10)]
    assert (outcome.done["agents"], outcome.done["step"]) == (1024, pytest.approx(8900, abs=20))


def test_contact_inhibition_leaves_only_the_rim_growing(run_dir):
    run(Scenario("monolayer", 9000, "minutes=0.5 gamma=0.5 beta=0.9"), run_dir)
    cells = halosim.open_run(run_dir).agents()
    distance = np.linalg.norm(cells["position"][:, :2] - 1500, axis=1)
    growing = (cells["free_outline"] >= 0.5) & (cells["free_area"] >= 0.9)
    assert 50 < len(distance) < 300
    assert distance[growing].mean() > 1.1 * distance[~growing].mean()


def test_a_spheroid_and_its_necrotic_core_grow_as_in_physicell(run_dir):
    """With five times the usual step. docs/validation.md says why the core is a little smaller."""
    settings = "minutes=0.5 side=400 first_radius=150 diffusion=10000 immune_cells=0"
    run(Scenario("spheroid", 12 * 120, settings), run_dir, "--threads", 2)
    cells = halosim.open_run(run_dir).agents("Tumour")
    squares, fate = ((cells["position"] - 200) ** 2).sum(axis=1), cells["death.fate"]
    recorded = pd.read_csv(ROOT / "bench/results/spheroid-growth.csv")
    theirs = recorded.query("case == 'necrosis' and hour == 12 and program == 'PhysiCell, finer diffusion'")
    assert (fate == 0).sum() == pytest.approx(theirs.living.mean(), rel=0.05)
    assert (fate >= 2).sum() == pytest.approx(theirs.necrotic.mean(), rel=0.15)
    assert np.sqrt(5 / 3 * squares.mean()) == pytest.approx(theirs.radius.mean(), rel=0.02)
    assert np.sqrt(5 / 3 * squares[fate >= 2].mean()) == pytest.approx(theirs.core_radius.mean(), rel=0.07)


def test_the_therapy_begins_at_its_radius_and_clears_the_tumour(run_dir):
    outcome = run(Scenario("spheroid", 2400, THERAPY), run_dir)
    series = observables(outcome)
    births = np.array([row["births"] for row in joined(outcome.events("saved"), "ledger")])
    (begun,) = np.flatnonzero(births > 100)
    assert begun == np.argmax(series["radius"] >= 71) + 12 > 12
    assert series["living"][begun] >= series["living"][0] > 400
    assert series["living"][-1] == 0


WIRING = range(170, 180)  # steps in which many synapses are made


@pytest.fixture(scope="module")
def network(tmp_path_factory):
    folder = tmp_path_factory.mktemp("network")
    run(Scenario("network", 320, "neurons=60"), folder, "--nodes", 2, "--keep", ",".join(map(str, WIRING)))
    yield folder
    shutil.rmtree(folder)


def test_each_synapse_joins_an_axon_to_another_neurons_dendrite(network):
    saved = halosim.open_run(network)
    neurons, segments, synapses = (saved.agents(kind) for kind in ("Neuron", "Neurite", "Synapse"))
    assert not segments["segment.is_cone"].any()
    assert len(synapses["id"]) > 300
    for end, neuron, code in (("axon", "pre", 2), ("dendrite", "post", 3)):
        rows = halosim.rows_of(synapses[end], segments)
        assert rows.min() >= 0
        assert len(set(rows)) == len(rows), "a segment has one synapse at most"
        assert set(segments["segment.type"][rows]) == {code}
        assert np.array_equal(segments["segment.neuron"][rows], synapses[neuron])
    assert (segments["site.used"] & (segments["segment.type"] == 3)).sum() == len(synapses["id"])
    assert np.median(np.linalg.norm(segments["position"][rows] - synapses["position"], axis=1)) < 0.1
    pre, post = (halosim.rows_of(synapses[end], neurons) for end in ("pre", "post"))
    assert (pre != post).all()
    assert not neurons["upper"][pre].any()
    assert neurons["upper"][post].mean() == pytest.approx(0.78, abs=0.03)


def test_the_layers_get_synapses_as_their_dendrites_meet_axons(network):
    """The share of the upper layer is that of a largest matching, and hardly a free pair is left in range."""
    saved = halosim.open_run(network)
    neurons, segments, synapses = (saved.agents(kind) for kind in ("Neuron", "Neurite", "Synapse"))
    owner = halosim.rows_of(segments["segment.neuron"], neurons)
    upper, used = np.asarray(neurons["upper"], bool), np.asarray(segments["site.used"], bool)
    is_axon = np.asarray(segments["segment.type"] == 2)
    tree = scipy.spatial.KDTree(segments["position"], boxsize=(77, 77, 1000))
    pairs = tree.query_pairs(2.5, output_type="ndarray")
    axon, dendrite = np.concatenate([pairs, pairs[:, ::-1]]).T
    meet = is_axon[axon] & ~is_axon[dendrite] & (owner[axon] != owner[dendrite])
    assert (meet & ~used[axon] & ~used[dendrite]).sum() <= 2  # which have just crept into range
    share = upper[halosim.rows_of(synapses["post"], neurons)].mean()
    near = scipy.sparse.csr_matrix((np.ones(meet.sum()), (axon[meet], dendrite[meet])))
    matched = np.flatnonzero(scipy.sparse.csgraph.maximum_bipartite_matching(near) >= 0)
    assert share == pytest.approx(upper[owner[matched]].mean(), abs=0.03)


def test_a_synapse_has_the_paths_that_its_segments_had_when_it_was_made(network):
    """The axon makes its offer a step before the dendrite takes it."""
    saved, count = halosim.open_run(network), 0
    states = [(saved.agents("Neurite", step=step), saved.agents("Synapse", step=step)) for step in WIRING]
    for (earlier, old), (later, synapses) in itertools.pairwise(states):
        new = halosim.rows_of(synapses["id"], old) < 0
        count += new.sum()
        for end, segments in (("axon", earlier), ("dendrite", later)):
            rows = halosim.rows_of(synapses[end], segments)[new]
            assert np.array_equal(segments["segment.path"][rows], synapses[f"{end}_path"][new])
    assert count > 30


def test_connections_and_trees_can_be_exported(network, tmp_path):
    table = tmp_path / "edges.csv"
    halo("export", network, "--format", "csv", "--kinds", "Synapse", "--fields", "pre,post", "--out", table)
    edges = pd.read_csv(table, dtype=str)
    halo("export", network, "--format", "swc", "--out", tmp_path / "trees")
    trees = {file.stem: np.loadtxt(file) for file in (tmp_path / "trees").iterdir()}
    assert len(trees) == 60
    assert {*edges.pre, *edges.post} <= set(trees)
    assert all(set(trees[neuron][:, 1]) == {1, 2, 3} for neuron in edges.pre)
    assert all(tree[0, 5] == 3.75 for tree in trees.values())
    assert sum(map(len, trees.values())) == 60 + len(halosim.open_run(network).agents("Neurite")["id"])


def test_the_network_can_be_drawn(network, tmp_path):
    command = [sys.executable, ROOT / "models/network/draw.py", network, tmp_path / "network.png"]
    subprocess.run(command, check=True, env=os.environ | {"PYTHONPATH": str(ROOT / "python")})
    red, _, blue = np.moveaxis(matplotlib.image.imread(tmp_path / "network.png")[..., :3], -1, 0)
    assert (red - blue > 0.4).sum() > 200, "axons are orange"
