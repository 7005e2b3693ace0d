"""Whatever model halo has run can be exported, and the tools that an export is for can read it."""

import pytest
from vtkmodules.vtkIOHDF import vtkHDFReader

import halosim
from harness import HALO, Scenario, halo, run
from known_bugs import expect
from small_model import write_model

REFUSED = 2


def grid(name="food", voxels="4"):
    seven = "[](halo::Vec3) { return 7.0; }"
    return f'world.grid({{.name = "{name}", .voxels = {voxels}, .initial = {seven}}});'


@pytest.mark.parametrize(
    ("setup", "options"),
    [(grid(), []), ("world.size.z = 0;" + grid(voxels="{4, 5, 1}"), ["--all-steps"])],
    ids=["one step", "a flat world"],
)
def test_vtk_finds_the_values_of_a_grid(run_dir, tmp_path, setup, options):
    run(Scenario(write_model(tmp_path, setup=setup, rule=""), 2), run_dir, "--keep=1")
    halo("export", run_dir, "--format=vtkhdf", "--out", tmp_path / "t.vtkhdf", *options)
    assert (file := tmp_path / "t.grid.food.vtkhdf").exists()
    reader = vtkHDFReader()
    reader.SetFileName(str(file))
    reader.Update()
    food = reader.GetOutputDataObject(0).GetPointData().GetArray("food")
    expect(food is not None and food.GetRange() == (7, 7), "VTK finds no values")


@pytest.mark.parametrize(
    "parts",
    [
        {"setup": grid("poison (g/L)")},
        {
            "head": "struct Synapse { float weight, delay, trace; HALO_PRIVATE(weight, delay, trace) };",
            "fields": "std::array<Synapse, 1200> synapses{}; HALO_PRIVATE(synapses)",
        },
    ],
    ids=["a slash in a grid's name", "many parts"],
)
def test_a_model_that_was_accepted_can_be_exported_as_hdf5(run_dir, tmp_path, parts):
    outcome = run(Scenario(write_model(tmp_path, **parts), 1), run_dir, code=None)
    if outcome.code == REFUSED:
        return
    assert outcome.code == 0, outcome.errors
    export = halo("export", run_dir, "--format=hdf5", "--out", tmp_path / "cells.h5", code=None)
    expect(export.code == 0, export.errors)


def test_a_frame_can_be_given_back_although_a_field_is_called_x(run_dir, tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    source = write_model(tmp_path, fields="int32_t x = 3; HALO_PRIVATE(x)")
    cells = halosim.run(source, seed=1, steps=1, dir=run_dir, threads=1).agents("Cell")
    state = halosim.FirstState({"Cell": cells})
    try:
        halosim.run(source, seed=2, steps=0, dir=tmp_path / "back", threads=1, first_state=state)
    except halosim.BadInput as error:
        expect(False, f"a frame with {list(cells.columns)} is refused: {error}")


def test_fields_called_x_y_and_z_are_not_taken_for_a_vector(run_dir, tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    source = write_model(tmp_path, fields="int32_t x = 3, y = 4, z = 5; HALO_PRIVATE(x, y, z)")
    cells = halosim.run(source, seed=1, steps=1, dir=run_dir, threads=1).agents("Cell")
    state = halosim.FirstState({"Cell": cells.assign(**{"field.y": 9})[:2]})
    back = halosim.run(source, seed=2, steps=0, dir=tmp_path / "back", threads=1, first_state=state)
    assert back.agents("Cell")["field.y"].tolist() == [9, 9]


def test_a_grid_may_have_the_name_under_which_another_is_exported(run_dir, tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    source = write_model(tmp_path, setup=grid("a/b", voxels="2") + grid("a%2Fb", voxels="3"))
    ended = halosim.run(source, seed=1, steps=1, dir=run_dir, threads=1)
    assert [ended.grid(name).shape for name in ("a/b", "a%2Fb")] == [(2, 2, 2), (3, 3, 3)]


@pytest.mark.parametrize(
    ("cut", "first_parent", "trees"),
    [
        (-1, "halo::Id{}", [(1, 6)]),
        (2, "halo::Id{}", [(1, 2), (3, 3)]),
        (0, "halo::Id{}", [(3, 5)]),
        (-1, "self.id()", [(1, 6)]),
    ],
    ids=["whole", "cut", "without_founder", "founder_is_its_own_parent"],
)
def test_swc_has_the_branches_whose_parent_has_died(tmp_path, cut, first_parent, trees):
    model = write_model(
        tmp_path,
        fields="halo::Id parent; int type = 3, depth = 0; HALO_PRIVATE(parent, type, depth)",
        populate="if (plot.contains({1, 1, 1})) plot.add(Cell{}, {1, 1, 1});",
        rule=f"if (self->depth == 0) self->parent = {first_parent};"
        "if (int(self.step()) == self->depth && self->depth < 5)"
        "  self.give_birth(Cell{self.id(), 3, self->depth + 1}, {0.5, 0, 0});"
        f"if (self.step() == 7 && self->depth == {cut}) self.die();",
    )
    halo("run", model, "--seed=1", "--steps=9", "--threads=1", "--dir", tmp_path / "run")

    words = ["export", tmp_path / "run", "--format=swc", "--out"]
    assert "Cell has no field 'diameter' or 'radius'" in halo(*words, tmp_path / "all", code=2).errors

    def exported(name, *options):
        """For each tree, the type of its root and its number of points."""
        halo(*words, tmp_path / name, "--diameter=1", *options)
        files = [file.read_text().splitlines()[2:] for file in (tmp_path / name).iterdir()]
        return sorted((int(lines[0].split()[1]), len(lines)) for lines in files)

    assert exported("all") == trees
    assert exported("tip", "--box=2.75,0,0,20,20,20") == []
    assert exported("base", "--box=0,0,0,2.75,20,20") == trees
