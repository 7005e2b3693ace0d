"""Kinds that nest structs, from the rule to the files and back, and rules that run every few steps."""

import csv
import shutil

import h5py
import numpy as np
import pytest
from vtkmodules.util.numpy_support import vtk_to_numpy
from vtkmodules.vtkIOHDF import vtkHDFReader

import halosim
from checks import check_equals_reference, joined
from harness import HALO, Scenario, halo, plugin_for_tests, reference, run

NESTED = Scenario(plugin_for_tests("nested"), steps=12)
DOTS = """#include <halo/halo.hpp>
struct Inner { int cycle_phase = 1; HALO_PRIVATE(cycle_phase) };
struct Cycle { int phase = 2; HALO_PRIVATE(phase) };
struct Cell { Inner cell; Cycle cell_cycle; HALO_PRIVATE(cell, cell_cycle) };
struct Dots {
  void setup(halo::World& world) { world.size = {9, 9, 9}; }
  void populate(halo::Plot& plot) const { plot.add(Cell{}, plot.random_position()); }
  void step(halo::Self<Cell>) const {}
};
HALO_MODEL(Dots, Cell)
"""


@pytest.fixture(scope="module")
def walkers(tmp_path_factory):
    folder = tmp_path_factory.mktemp("walkers")
    outcome = run(NESTED, folder, "--nodes", 3, "--keep", 6, "--save-every", 6)
    outcome.folder = folder
    yield outcome
    shutil.rmtree(folder)


def test_nodes_agree_with_the_reference(walkers):
    check_equals_reference(NESTED, walkers, save_every=6)


@pytest.mark.parametrize("file_format", ["csv", "hdf5"])
def test_an_export_goes_on_with_the_same_bits(walkers, file_format, tmp_path):
    file = tmp_path / {"csv": "state.csv", "hdf5": "state.h5"}[file_format]
    halo("export", walkers.folder, "--step", 6, "--format", file_format, "--out", file)
    again = halo("reference", *NESTED.arguments(), "--import", file, "--from-step", 6, "--json")
    assert again.done["digest"] == walkers.done["digest"]


def test_the_name_of_a_part_chooses_all_its_fields(walkers, tmp_path):
    file = tmp_path / "some.csv"
    halo("export", walkers.folder, "--format", "csv", "--fields", "limbs.1,diary.flag.since", "--out", file)
    with open(file, newline="") as lines:
        assert set(next(csv.reader(lines))[5:-1]) == {
            *(f"limbs.1.{name}" for name in ("flag.raised", "flag.since", "tip.x", "tip.y", "tip.z", "wear")),
            "diary.flag.since",
        }


def test_vtk_keeps_a_nested_field_apart_from_its_namesake(walkers, tmp_path):
    halo("export", walkers.folder, "--format", "vtkhdf", "--out", tmp_path / "w.vtkhdf")
    reader = vtkHDFReader()
    reader.SetFileName(str(tmp_path / "w.vtkhdf"))
    reader.Update()
    arrays = reader.GetOutput().GetPointData()
    assert set(vtk_to_numpy(arrays.GetArray("diary_together"))) == {-7}
    assert set(vtk_to_numpy(arrays.GetArray("diary_together_"))) == {3}


def test_vtk_keeps_apart_two_nested_fields_that_differ_only_in_their_dots(run_dir, tmp_path):
    (model := tmp_path / "dots.cpp").write_text(DOTS)
    run(Scenario(str(model), 1), run_dir)
    halo("export", run_dir, "--format", "vtkhdf", "--out", tmp_path / "dots.vtkhdf")
    with h5py.File(tmp_path / "dots.vtkhdf") as file:
        arrays = file["VTKHDF/PointData"]
        assert [set(arrays[name]) for name in sorted(arrays) if "cell" in name] == [{1}, {2}]


def test_python_reads_parts_and_starts_from_them(walkers, run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    diaries = halosim.open_run(walkers.folder).agents(fields=["diary"])
    assert set(diaries["diary.together"]) == set(diaries["diary.staggered"]) == {3}
    first = halosim.FirstState({"Walker": diaries})
    later = halosim.run(NESTED.model, seed=2, steps=4, dir=run_dir, first_state=first, threads=1).agents()
    assert set(later["diary.together"]) == {4}
    assert later["limbs.0.tip"].shape == (2000, 3)


def test_slow_rules_run_together_or_spread_over_the_steps():
    series = joined(reference(NESTED).events("state"), "observables")
    assert series["together"] == [2000, 0, 0, 0] * 3
    assert series["staggered"] == series["staggered"][:4] * 3
    assert sum(series["staggered"][:4]) == 2000
    assert np.allclose(series["staggered"], 500, atol=80)


def test_a_period_of_no_steps_is_refused():
    failed = halo("reference", *NESTED.arguments(), "--set", "period=0", code=1)
    assert "every 0 steps" in failed.errors
