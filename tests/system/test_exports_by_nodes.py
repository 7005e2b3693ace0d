"""A cluster sends only what an export asks for, and its nodes write the parts of a split export."""

import contextlib
import io
import json
import shutil
import subprocess

import h5py
import numpy as np
import pytest
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkIOHDF import vtkHDFReader

import halosim
from harness import HALO, Scenario, halo, plugin_for_tests, run, start_run, wait_until
from networks import Namespace, needs_root
from traffic import bytes_received

CORTEX = Scenario("cortex", steps=700, settings="scale=0.05")
MEDLEY = Scenario(plugin_for_tests("medley"), steps=10)


def contents_of(path):
    """Every dataset's bytes, with the rows of each table sorted."""
    with h5py.File(path) as file:
        found = {name: grid[:].tobytes() for name, grid in file["grids"].items()}
        found["provenance"] = file["provenance"][:].tobytes()
        has_parts = "parts" in file
    export = halosim.open_export(path)
    with h5py.File(min(path.parent.glob("*.part-*")) if has_parts else path) as file:
        for table in (*file["agents"].values(), *file["messages"].values()):
            datasets = [export[f"{table.name[1:]}/{name}"] for name in table] if has_parts else table.values()
            columns = [[row.tobytes() for row in column[:]] for column in datasets]
            found[table.name] = (list(table), dict(table.attrs), sorted(zip(*columns, strict=True)))
    return found


def points_in(path, index):
    """The time, and for each cell its point's place and values."""
    reader = vtkHDFReader()
    reader.SetFileName(str(path))
    reader.UpdateInformation()
    reader.SetStep(index)
    reader.Update()
    whole = reader.GetOutputDataObject(0)
    is_split = whole.IsA("vtkPartitionedDataSet")
    rows = []
    for part in map(whole.GetPartition, range(whole.GetNumberOfPartitions())) if is_split else [whole]:
        if part.GetNumberOfCells() == 0:
            continue
        values = part.GetPointData()
        arrays = [part.GetPoints().GetData(), *map(values.GetArray, range(values.GetNumberOfArrays()))]
        points = vtk_to_numpy(part.GetCells().GetConnectivityArray())
        rows += zip(
            *([row.tobytes() for row in vtk_to_numpy(array)[points]] for array in arrays), strict=True
        )
    return reader.GetTimeValue(), sorted(rows)


def test_nodes_that_have_loaded_no_model_filter_and_convert(make_cluster, tmp_path):
    cluster = make_cluster(3)
    for node in cluster.nodes:
        node.start()
    cluster.submit(CORTEX, "--watch", save_every=0)
    cluster.cut_all_power()
    for node in cluster.nodes:
        node.start()
    least = bytes_received(cluster, "archive", "--out", tmp_path / "archive")
    size = sum(file.stat().st_size for file in tmp_path.glob("archive/vault/*/*.piece"))
    for number, (choice, most) in enumerate(
        [
            ("--sample=0.001", 0.05),
            ("--kinds=Soma", 0.05),
            ("--fields=diameter", 0.6),
            ("--split", 0.05),
            ("--split --sample=0.5 --fields=parent --part=1/2", 0.05),
        ]
    ):
        out, words = tmp_path / str(number), ["--format=hdf5", *choice.split()]
        assert bytes_received(cluster, "export", *words, "--out", out) - least < most * size, choice
        unsplit = [word for word in words if word != "--split"]
        halo("export", tmp_path / "archive", *unsplit, "--out", tmp_path / "plain.h5")
        is_same = contents_of(out if unsplit == words else out / "all.h5") == contents_of(
            tmp_path / "plain.h5"
        )
        assert is_same, choice


@needs_root
def test_a_full_folder_costs_the_nodes_nothing_and_gets_its_room_back(tmp_path):
    (small := tmp_path / "small").mkdir()
    with contextlib.closing(Namespace()) as machine:
        machine.run(f"mount -t tmpfs -o size=600k none {small}")
        words = ["--nodes=2", "--save-every=0", "--keep=1"]
        with start_run(
            Scenario("spheres", 10**9, "side=24"), tmp_path / "run", *words, prefix=machine.prefix
        ) as process:
            process.wait_for("saved")
            for command in (
                ["export", "--format=hdf5", "--split"],
                ["export", "--format=vtkhdf", "--split"],
                ["archive"],
            ):
                words = [*command, tmp_path / "run/cluster.toml", "--out"]
                assert "No space left" in halo(*words, small / "out", prefix=machine.prefix, code=1).errors
                room = ["--file-system", "--format=%b %f", small]
                wait_until(
                    lambda room=room: len(
                        set(halo(*room, program="stat", prefix=machine.prefix).output.split())
                    )
                    == 1,
                    "the room",
                )
                assert "pass through" not in halo(*words, tmp_path / "out", prefix=machine.prefix).errors
                shutil.rmtree(tmp_path / "out")
            assert len(process.events("node")) == 2


def test_a_split_export_opens_as_one_wherever_its_folder_is_moved(run_dir, tmp_path):
    run(MEDLEY, run_dir, "--nodes=3", "--keep=5")
    for name, *words in (["all.h5", "--format=hdf5"], ["all.vtkhdf", "--format=vtkhdf", "--all-steps"]):
        for choice in ([], ["--part=1/3"]):
            halo("export", run_dir, *words, *choice, "--out", tmp_path / name)
            halo("export", run_dir, *words, *choice, "--split", "--out", tmp_path / "split")
            moved = (tmp_path / "split").rename(tmp_path / "moved 100%")
            assert len(list(moved.glob("step-10.part-*"))) == 3
            if name == "all.h5":
                assert contents_of(moved / name) == contents_of(tmp_path / name)
            for index in range(2 * (name == "all.vtkhdf")):
                time, points = points_in(tmp_path / name, index)
                assert points and points_in(moved / name, index) == (time, points)
            assert "not an empty" in halo("export", run_dir, *words, "--split", "--out", moved, code=2).errors
            shutil.rmtree(moved)
    assert "hdf5" in halo("export", run_dir, "--format=csv", "--split", "--out", moved, code=2).errors
    halo("export", run_dir, "--format=hdf5", "--split", "--kinds=Misspelt", "--out", moved, code=2)


def test_a_missing_part_is_an_error(run_dir, tmp_path):
    run(MEDLEY, run_dir, "--nodes=2")
    for format in ("hdf5", "vtkhdf"):
        halo("export", run_dir, f"--format={format}", "--split", "--out", tmp_path / format)
        next(tmp_path.glob(f"{format}/*.part-00001.*")).unlink()
    reader = vtkHDFReader()
    reader.SetFileName(str(tmp_path / "vtkhdf/all.vtkhdf"))
    assert not reader.GetExecutive().Update()
    with pytest.raises(halosim.BadInput, match="step-10.part-00001.h5"):
        contents_of(tmp_path / "hdf5/all.h5")
    whole = (tmp_path / "hdf5/step-10.part-00000.h5").read_bytes()
    for wrong in (whole[: len(whole) // 2], whole):
        (tmp_path / "hdf5/step-10.part-00001.h5").write_bytes(wrong)
        with pytest.raises(halosim.BadInput, match="step-10.part-00001.h5"):
            contents_of(tmp_path / "hdf5/all.h5")


def test_a_split_export_is_sliced_like_an_array_and_is_not_imported(run_dir, tmp_path):
    run(MEDLEY, run_dir, "--nodes=3")
    halo("export", run_dir, "--format=hdf5", "--split", "--out", tmp_path / "split")
    export = halosim.open_export(tmp_path / "split")
    assert any(name.startswith("grids/") for name in export)
    for column in export.values():
        rows = np.asarray(column)
        assert (rows.shape, rows.dtype) == (column.shape, column.dtype)
        for key in (np.s_[3:-2], np.s_[1::7], np.s_[-2::-3], np.s_[5:2], np.s_[2:, ...]):
            np.testing.assert_array_equal(column[key], rows[key], strict=True)
        if len(rows):
            np.testing.assert_array_equal(column[-1], rows[-1], strict=True)
        with pytest.raises(IndexError):
            column[len(rows)]
    words = ["--import", tmp_path / "split/all.h5", "--seed=1", "--steps=11", "--dir", tmp_path / "again"]
    assert "split export" in halo("run", MEDLEY.model, *words, code=2).errors


def test_a_stream_has_the_columns_of_hdf5(run_dir, tmp_path):
    run(MEDLEY, run_dir, "--nodes=2")
    halo("export", run_dir, "--format=hdf5", "--part=2/3", "--out", tmp_path / "part.h5")
    command = [HALO, "export", run_dir, "--format=stream", "--part=2/3", "--out=/dev/stdout"]
    stream = io.BytesIO(subprocess.run(command, capture_output=True, check=True).stdout)
    head = json.loads(stream.readline())
    fields = {kind["name"]: kind["fields"] for kind in head["kinds"]}
    rows = {kind: [] for kind in fields}
    while "end" not in (batch := json.loads(stream.readline())):
        columns = {}
        for field in fields[batch["kind"]]:
            size = np.dtype((field["dtype"], tuple(field["shape"]))).itemsize
            columns[field["name"]] = [stream.read(size) for _ in range(batch["rows"])]
        rows[batch["kind"]] += zip(*(columns[name] for name in sorted(columns)), strict=True)
    assert (head["step"], stream.read()) == (10, b"")
    expected = contents_of(tmp_path / "part.h5")
    assert any(rows.values())
    assert all(sorted(rows[kind]) == expected[f"/agents/{kind}"][2] for kind in rows)
