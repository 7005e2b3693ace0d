"""Python uses or refuses every label on the way in, and keeps every value on the way out."""

import h5py
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import halosim
import probes

probe_model, probe = probes.probe_model, probes.probe
CELL = {"Tumour": {"x": [9.5], "y": [2.5]}}
RAMP = np.tile(np.arange(12.0), (12, 1))  # its value is its second index
ROWS = pd.DataFrame({"ID": [3, 1, 2], "x": [3, 1, 2], "y": 1, "link": [2, 0, 1]})


@pytest.mark.parametrize(
    "image",
    [
        xr.DataArray(RAMP, dims=("Y", "X")),
        xr.DataArray(RAMP[None], {"x": list(map(str, range(12)))}, ("z", "y", "x")),
        xr.DataArray(RAMP, {"X": range(12)}, ("y", "X"))[:, ::-1],
    ],
    ids=["capitals", "text", "reversed"],
)
def test_an_image_or_a_grid_is_placed_by_its_labels(probe, image):
    run = probe(CELL, {"g/L": image}, parameters={"image": image})
    assert run.agents("Tumour").seen[0] == run.grid(step=0)[9, 2, 0] == 9


@pytest.mark.parametrize(
    "parameters",
    [
        {"image": xr.DataArray(RAMP, dims=("row", "x"))},
        {"image": xr.DataArray(RAMP, {"x": [f"V{number}" for number in range(12)]}, ("y", "x"))},
        {"hours": pd.DataFrame({"well": 7, "t": [1], "T": [37]}).pivot(columns="well")},
    ],
    ids=["dimension", "coordinate", "levels"],
)
def test_labels_that_cannot_be_used_are_refused(probe, parameters):
    with pytest.raises(halosim.BadInput, match=next(iter(parameters))):
        probe(CELL, parameters=parameters)


def test_a_table_that_is_a_labelled_array_is_read_by_its_labels(probe):
    table = xr.DataArray([[37], [5]], {"column": ["T", "t"]}, ("column", "hour"))
    assert probe(CELL, parameters={"hours": table}).agents("Tumour").seen[0] == 37


@pytest.mark.parametrize(
    "agents",
    [
        ROWS.set_index("ID"),
        ROWS.set_index("ID").to_xarray().set_coords("x"),
        dict(ROWS.set_index("ID").items()),
        dict(ROWS.set_index("ID").to_xarray()),
        {"id": ROWS.ID, "link": ROWS.link, "position": ROWS.assign(z=0)[["z", "y", "x"]]},
        {"id": ROWS.ID, "link": ROWS.link, "position": ROWS.assign(z=0)[["z", "y", "x"]].add_suffix("_um")},
        ROWS.set_index(ROWS.ID.rename("id") + 10),
        ROWS.set_index(ROWS.x.rename("X") + 5),
    ],
    ids=["index", "dataset", "series", "dataarrays", "axes", "units", "outranked id", "outranked x"],
)
def test_ids_and_axes_among_the_labels_are_used(probe, agents):
    cells = probe({"Tumour": agents}).agents("Tumour")
    assert list(cells.x) == [1, 2, 3]
    assert list(halosim.rows_of(cells.link, cells)) == [-1, 0, 1]


def test_rows_that_may_be_meant_by_their_labels_are_refused(probe):
    with pytest.raises(halosim.BadInput, match="links may mean"):
        probe({"Tumour": ROWS.rename(columns={"ID": "cell"}).set_index("cell")})
    with pytest.raises(halosim.BadInput, match="different orders"):
        probe({"Tumour": {"x": ROWS.x.sort_values(), "y": ROWS.y}})
    with pytest.raises(halosim.BadInput, match="different orders"):
        probe({"Tumour": {"x": ROWS.x.sort_values().to_xarray(), "y": ROWS.y.to_xarray()}})


@pytest.mark.parametrize(
    "links", [[None, 1, np.nan], pd.arrays.SparseArray([np.nan, 1, np.nan])], ids=["mixed", "sparse"]
)
def test_nan_among_other_gaps_is_a_gap_in_a_field_that_has_no_nan(probe, links):
    cells = probe({"Tumour": {"x": [1, 2, 3], "y": [1, 1, 1], "link": links}}).agents("Tumour")
    assert list(halosim.rows_of(cells.link, cells)) == [-1, 0, -1]


def test_kinds_are_numbered_in_the_order_given(probe):
    run = probe({"Tumour": {"x": [1, 2], "y": [1, 1]}, "Immune": {"x": [3, 4], "y": [1, 1], "link": [2, 1]}})
    assert list(halosim.rows_of(run.agents("Immune").link, run.agents("Tumour"))) == [1, 0]


def test_names_and_large_numbers_go_in_and_out_beside_a_kind_that_lacks_them(probe):
    tumour = {"x": [1], "y": [1], "phase": ["β"], "tag": np.array([2**64 - 1], np.uint64)}
    run = probe({"Tumour": tumour, "Immune": {"x": [1], "y": [1]}}, frames=1)
    table = run.table("frames", last_step=0, names=True)
    assert (table.phase[0], int(table.tag[0]), list(table.tag.isna())) == ("β", 2**64 - 1, [False, True])


def test_an_empty_choice_is_not_all(probe):
    run = probe(frames=1)
    run.export("a.csv", "csv", fields=[])
    assert list(pd.read_csv("a.csv")) == ["kind", "id", "x", "y", "z", "export"]
    for call in (
        lambda: run.table("frames", kinds=[]),
        lambda: run.export("b.csv", "csv", kinds=()),
        lambda: probe(frames={"every": 1, "kinds": []}),
    ):
        with pytest.raises(halosim.BadInput, match="kinds must not be empty"):
            call()


@pytest.mark.usefixtures("probe")
def test_a_sweep_keeps_its_seeds_and_labels(probe_model):
    seeds, labels = [2**63 + 1, 2**62 + 1], [("a", 1), ("a", 2)]
    parameters = {"divides": dict(zip(labels, [False, True], strict=True))}
    runs = halosim.sweep(probe_model, seeds=seeds, steps=1, parameters=parameters, at_once=1)
    assert (runs.seed.values.tolist(), runs.divides.values.tolist()) == (seeds, labels)
    for wrong in ([0.25, 0.5], [2.0**60], [1, "1"]):
        with pytest.raises(halosim.BadInput, match="seed"):
            halosim.sweep(probe_model, seeds=wrong, steps=1)


def small_connectome():
    ids = [f"id_{number:032x}" for number in (1, 2)]
    return halosim.Connectome.of(pd.DataFrame({"id": ids}), pd.DataFrame({"pre": ids, "post": ids[::-1]}))


def test_sonata_has_numbers_as_numbers_and_text_as_text(tmp_path):
    columns = {
        "whole": (pd.array([2**60 + 1, 2], "Int64"), [2**60 + 1, 2]),
        "weight": (pd.array([0.5, None], "Float64"), [0.5, np.nan]),
        "unknown": (pd.array([None, None], "Int64"), [np.nan, np.nan]),
        "flag": (pd.array([True, False], "boolean"), [1, 0]),
        "sparse": (pd.arrays.SparseArray([300, 0]), [300, 0]),
        "layer": (pd.Categorical([4, 5]), [4, 5]),
        "group": (["β", None], ["β".encode(), b""]),
    }
    net = small_connectome()
    for name, (given, _) in columns.items():
        net.synapses[name] = given
    net.to_sonata(tmp_path)
    with h5py.File(tmp_path / "edges.h5") as file:
        for name, (_, right) in columns.items():
            np.testing.assert_equal(file["edges/synapses/0"][name][:].tolist(), right)


def test_neurons_that_were_numbered_anew_are_not_joined_wrongly(tmp_path):
    net = small_connectome()
    net = halosim.Connectome(net.neurons[::-1].reset_index(drop=True), net.synapses)
    for call in (net.graph, lambda: net.to_sonata(tmp_path)):
        with pytest.raises(halosim.BadInput, match="sorted"):
            call()


def test_a_morphology_is_rooted_at_its_soma_and_its_links_can_be_followed(tmp_path):
    text = " # by hand\n1 3 0 0 0 1 -1\n\t# more\n2 3 1 0 0 1 1\n3 1 2 0 0 3 2\n4 3 1 1 0 1 2 NA # a tip\n"
    (file := tmp_path / "a.swc").write_text(text)
    somata, segments = halosim.read_swc(file)
    assert (somata["position"].tolist(), somata["soma.diameter"].tolist()) == ([[2, 0, 0]], [6])
    assert halosim.rows_of(segments["segment.daughters"], segments).tolist() == [[1, 2], [-1, -1], [-1, -1]]
    assert halosim.rows_of(segments["segment.parent"], segments).tolist() == [-1, 0, 0]
    for line, words in (("5 3 4 4 4 1 -1", "joins no cell body"), ("5 1 4 4 4 1 4", "apart from")):
        file.write_text(text + line)
        with pytest.raises(halosim.BadInput, match=words):
            halosim.read_swc(file)
