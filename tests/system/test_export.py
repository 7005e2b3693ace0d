"""Exports of one cortex run, read back by the tools that they are meant for."""

import csv
import shutil

import h5py
import neurom
import numpy as np
import pytest
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkIOHDF import vtkHDFReader

from harness import Scenario, halo, run

CORTEX = Scenario("cortex", steps=500, settings="scale=0.02")


@pytest.fixture(scope="module")
def tissue(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tissue")
    outcome = run(CORTEX, folder, "--nodes", 3, "--keep", 400)
    outcome.folder = folder
    yield outcome
    shutil.rmtree(folder)


def export(tissue, out, file_format, *arguments, code=0):
    outcome = halo("export", tissue.folder, "--format", file_format, "--out", out, *arguments, code=code)
    return out if code == 0 else outcome.errors


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def read_vtk(path, index=0):
    reader = vtkHDFReader()
    reader.SetFileName(str(path))
    reader.UpdateInformation()
    reader.SetStep(index)
    reader.Update()
    return reader.GetOutput(), reader.GetTimeValue()


def array_of(data, name):
    return vtk_to_numpy(data.GetPointData().GetArray(name))


def by_id(ids, values):
    return {
        f"id_{high:016x}{low:016x}": value
        for (high, low), value in zip(ids.tolist(), values.tolist(), strict=True)
    }


@pytest.mark.sample
def test_vtk_reads_agents_lines_and_grids_at_each_step(tissue, tmp_path):
    export(tissue, tmp_path / "t.vtkhdf", "vtkhdf", "--all-steps")
    for index, step in enumerate([400, 500]):
        rows = rows_of(export(tissue, tmp_path / "t.csv", "csv", "--step", step))
        places = {row["id"]: [float(row[axis]) for axis in "xyz"] for row in rows}
        agents, time = read_vtk(tmp_path / "t.vtkhdf", index)
        assert (time, agents.GetNumberOfCells()) == (step, len(rows))
        assert by_id(array_of(agents, "id"), vtk_to_numpy(agents.GetPoints().GetData())) == places
        orders = {row["id"]: int(row["order"] or 0) for row in rows}
        assert by_id(array_of(agents, "id"), array_of(agents, "order")) == orders

        lines, _ = read_vtk(tmp_path / "t.lines.vtkhdf", index)
        parents = {row["id"]: row["parent"] for row in rows if row["parent"]}
        assert lines.GetNumberOfCells() == len(parents) > 1000
        assert lines.GetCell(len(parents) - 1).GetClassName() == "vtkLine"
        points = vtk_to_numpy(lines.GetPoints().GetData())
        for child, start in by_id(array_of(lines, "id")[::2], points[::2]).items():
            assert start[2] == pytest.approx(places[parents[child]][2])
        assert np.linalg.norm(points[::2] - points[1::2], axis=1).max() < 10

        with h5py.File(export(tissue, tmp_path / "t.h5", "hdf5", "--step", step)) as file:
            ((name, values),) = ((name, grid[:]) for name, grid in file["grids"].items())
        grid, _ = read_vtk(tmp_path / f"t.grid.{name}.vtkhdf", index)
        assert grid.GetDimensions() == values.shape[::-1]
        assert np.array_equal(array_of(grid, name), values.ravel())


def test_neurom_reads_every_neuron_with_every_segment(tissue, tmp_path):
    segments = [row for row in rows_of(export(tissue, tmp_path / "t.csv", "csv")) if row["parent"]]
    files = sorted(export(tissue, tmp_path / "neurons", "swc").iterdir())
    assert {file.stem for file in files} == {row["neuron"] for row in segments}
    neurons = [neurom.load_morphology(file) for file in files]
    first_segments = sum(len(neuron.neurites) for neuron in neurons)
    lengths = [length for neuron in neurons for length in neurom.get("segment_lengths", neuron)]
    assert first_segments + len(lengths) == len(segments)
    assert max(lengths) < 10
    types = {neurite.type for neuron in neurons for neurite in neuron.neurites}
    assert types == {neurom.APICAL_DENDRITE, neurom.BASAL_DENDRITE}


def test_observables_have_a_row_for_each_step(tissue, tmp_path):
    rows = rows_of(export(tissue, tmp_path / "series.csv", "observables"))
    ledger = [row for saved in tissue.events("saved") for row in saved["ledger"]]
    columns = ["step", "agents", "births", "deaths"]
    assert [[int(row[name]) for name in columns] for row in rows] == [
        [row[name] for name in columns] for row in ledger
    ]
    assert len(rows[0]) > len(columns)
    assert None not in rows[0]


def test_choices_leave_out_the_rest(tissue, tmp_path):
    def ids(*arguments):
        return sorted(row["id"] for row in rows_of(export(tissue, tmp_path / "t.csv", "csv", *arguments)))

    rows = rows_of(export(tissue, tmp_path / "t.csv", "csv"))
    assert len(rows) == tissue.done["agents"]
    assert sorted(ids("--part", "1/2") + ids("--part", "2/2")) == sorted(row["id"] for row in rows)
    assert 0 < len(ids("--part", "1/2")) < len(rows)
    assert ids("--box", "0,0,0,30,1e9,1e9") == sorted(row["id"] for row in rows if float(row["x"]) < 30)
    assert len(ids("--sample", 0.5)) == pytest.approx(len(rows) / 2, rel=0.1)
    somata = rows_of(export(tissue, tmp_path / "t.csv", "csv", "--kinds", "Soma", "--fields", "layer"))
    assert list(somata[0]) == ["kind", "id", "x", "y", "z", "layer", "export"]
    assert len(somata) == sum(row["kind"] == "Soma" for row in rows)


@pytest.mark.parametrize("file_format", ["csv", "hdf5"])
def test_a_run_goes_on_from_its_own_export(tissue, tmp_path, run_dir, file_format):
    state = export(tissue, tmp_path / "state", file_format, "--step", 400)
    done = run(CORTEX, run_dir, "--nodes", 2, "--import", state, "--from-step", 400).done
    assert done["digest"] == tissue.done["digest"]


def test_mistakes_are_named_and_leave_no_file(tissue, tmp_path):
    for arguments, words in [
        (["csv", "--step", 7], "400, 500"),
        (["csv", "--all-steps"], "vtkhdf"),
        (["hdf5", "--fields", "colour"], "'colour'"),
        (["vtkhdf", "--kinds", "Axon"], "Soma"),
        (["swc", "--parent-field", "mother"], "'mother'"),
        (["swc", "--diameter-field", "diamter"], "'diamter'"),
        (["vtkhdf", "--type-field", "tpye"], "'tpye'"),
        (["observables", "--box", "0,0,0,1,1,1"], "whole"),
        (["observables", "--kinds", "Soma"], "whole"),
        (["csv", "--box", "1,2,3"], "--box"),
        (["csv", "--part", "3/2"], "--part"),
    ]:
        assert words in export(tissue, tmp_path / "out", *arguments, code=2)
    assert not list(tmp_path.iterdir())
