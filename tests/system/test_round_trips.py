"""A file means after a round trip through pandas, a copy or a spreadsheet what it meant before."""

import csv
import itertools
import json
import re
import shutil

import h5py
import numpy as np
import pandas as pd
import pytest

import halosim
from harness import HALO, halo

SOURCE = """
#include <halo/halo.hpp>
struct Cell {
  halo::Id parent;
  int type = 3;
  float radius = 1;
  uint64_t big = 0;
  HALO_PRIVATE(parent, type, radius, big)
};
struct Marker { bool seen = false; HALO_PRIVATE(seen) };
struct Ping { int times = 1; HALO_FIELDS(times) };
struct Dish {
  double depth = 0;
  bool plain = false;
  int fails_with = -1;
  halo::Observable cells;
  void parameters(halo::Parameters& p) {
    p.add("depth", depth, {0, 100}, "0 makes it flat");
    p.add("plain", plain, "no grid, message or trigger");
    p.add("fails_with", fails_with, {-1, 9}, "the step in which a rule throws");
  }
  void setup(halo::World& world) {
    world.size = {20, 20, depth};
    world.radius = 5;
    cells = world.count("=1+1");
    world.count("a; @b");
    world.count("'-c");
    if (plain) return;
    world.message<Ping>();
    world.grid({.name = "+air", .voxels = {2, 2, 1}, .initial = [](halo::Vec3) { return 38.0; }});
    world.add_agents(world.when(world.reading(cells, 1) > 0), {{}, world.size}, [](halo::Plot& plot) {
      for (auto n = plot.share(2); n > 0; --n) plot.add(Marker{}, plot.random_position());
    });
  }
  void populate(halo::Plot& plot) const {
    if (plot.contains({5, 5, 0})) plot.add(Cell{}, {5, 5, 0});
  }
  void step(halo::Self<Cell> self) const {
    if (int(self.step()) == fails_with) throw std::runtime_error("it went wrong");
    self.observe(cells);
    if (plain) return;
    for (const auto other : self.neighbours<Cell>()) self.send(other, Ping{});
  }
  void step(halo::Self<Marker>) const {}
};
HALO_MODEL(Dish, Cell, Marker)
"""
# In hexadecimal 16 is 10, which is another agent's number.
TWIG = "kind,id,x,y,parent,radius\nCell,10,1,1,0,5\nCell,16,4,2,0,2\nCell,26,7,3,16,1.5\nCell,32,11,3,26,1\n"
AIR = "kind,voxel.0,voxel.1,voxel.2,value\n+air,0,0,0,12.5\n"
STEP = 5


@pytest.fixture(scope="module", autouse=True)
def built_command():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALO", str(HALO))
        yield


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    folder = tmp_path_factory.mktemp("model")
    (folder / "dish.cpp").write_text(SOURCE)
    halo("compile", folder / "dish.cpp", "--out", folder / "dish.so")
    return folder / "dish.so"


@pytest.fixture(scope="module")
def dish(model, tmp_path_factory):
    """A run with links, messages, a grid that differs from the model's, and a trigger that has fired."""
    folder = tmp_path_factory.mktemp("dish")
    (folder / "twig.csv").write_text(TWIG)
    (folder / "twig.grids.csv").write_text(AIR + "+air,1,1,0,7\n")
    words = [model, "--seed=1", "--steps", STEP, "--import", folder / "twig.csv", "--threads=1"]
    halo("run", *words, "--dir", folder / "run")
    return folder / "run"


@pytest.fixture
def imported(model):
    def reference(file, *options, step=0, code=0):
        words = [model, "--seed=1", "--import", file, "--from-step", step, "--steps", step, *options]
        return halo("reference", *words, "--json", code=code)

    return reference


def export(source, out, *options):
    halo("export", source, "--format", out.suffix[1:], "--out", out, *options)
    return out


def digest(outcome):
    return outcome.done["digest"]


def as_an_earlier_release_wrote(file):
    """Bare ids, and no list of files."""
    for table in (file, file.with_suffix(".messages.csv")):
        table.write_text(re.sub(r"id_|,export$|,state_\w+$", "", table.read_text(), flags=re.MULTILINE))
    provenance = file.with_suffix(".provenance.json")
    facts = json.loads(provenance.read_text())
    provenance.write_text(json.dumps({key: facts[key] for key in facts.keys() - {"files", "export"}}))
    return file


@pytest.mark.parametrize("name", ["a.csv", "edited.csv"])
@pytest.mark.parametrize("options", [{"index": False}, {"na_rep": "nan"}], ids=["no_index", "index"])
def test_an_export_comes_through_pandas_whole(dish, imported, tmp_path, name, options):
    right = digest(imported(export(dish, tmp_path / "a.csv"), step=STEP))
    pd.read_csv(tmp_path / "a.csv", float_precision="round_trip").to_csv(tmp_path / name, **options)
    again = imported(tmp_path / name, step=STEP)
    assert (digest(again), again.events("warning")) == (right, [])
    assert re.search(
        r"Read 6 agents from .*, 6 messages from .*, 4 of 4 voxels from .*a.grids.csv", again.errors
    )


def test_a_frame_comes_through_a_csv_file_whole(dish, model, tmp_path):
    cells = halosim.open_run(dish).agents("Cell")
    cells.to_csv(tmp_path / "cells.csv", index=False)
    states = (halosim.FirstState({"Cell": frame}) for frame in (cells, pd.read_csv(tmp_path / "cells.csv")))
    assert len({halosim.reference(model, seed=1, steps=0, first_state=state) for state in states}) == 1


def test_agents_may_be_taken_out_of_an_export(dish, imported, tmp_path):
    cells = pd.read_csv(file := export(dish, tmp_path / "a.csv"))
    cells[cells.x != 4].to_csv(file, index=False)  # a parent, to whom messages are on their way
    edited = imported(file, step=STEP)
    assert edited.done["agents"] == len(cells) - 1
    assert "Messages to agents that are not there are left out" in edited.errors
    assert "partial or edited" in edited.events("warning")[0]["text"]


def test_bare_ids_are_read_unless_pandas_has_taken_some_for_numbers(dish, model, imported, tmp_path):
    right = digest(imported(file := export(dish, tmp_path / "a.csv"), step=STEP))
    assert digest(imported(as_an_earlier_release_wrote(file), step=STEP)) == right
    mangled = pd.read_csv(file, dtype={"id": str}).query("kind == 'Cell' and x < 10")
    mangled = mangled.astype({"parent": int})  # as pandas does by itself if no link has a letter
    mangled.to_csv(file, index=False)
    assert "take for decimal numbers" in imported(file, code=2).errors
    state = halosim.FirstState({"Cell": mangled[["id", "x", "y", "parent"]]})
    with pytest.raises(halosim.BadInput, match="take for decimal numbers"):
        halosim.reference(model, seed=1, steps=0, first_state=state)


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("kind,id,x,y,parent\nCell,1,1,1,0\nCell,2,1,1,7\n", "line 3: 'parent' leads to"),
        (f"kind,x,y,parent\nCell,1,1,id_{'a' * 32}\n", "Keep the column 'id'"),
        ("kind,x,y,big\nCell,1,1,1.2345678901234568e+18\n", "has lost digits"),
        ("kind,x,y,big\nCell,1,1,1.23457E+11\n", "has lost digits"),
        ("kind,x,y,type\nCell,1,1,1.5\n", "must be a whole number"),
        (f"kind,id,x,y,radius\nCell,id_{'a' * 32},1,1,\n", "may stand for NaN"),
        (",kind,x,y,parent\n0,Cell,1,1,\n1,Cell,1,1,\n2,Cell,1,1,1\n", "call that 'id'"),
        ("kind;x;y\nCell;1,5\n", "both semicolons and commas"),
    ],
)
def test_what_has_lost_its_meaning_is_refused(imported, tmp_path, text, words):
    (tmp_path / "a.csv").write_text(text)
    assert words in imported(tmp_path / "a.csv", code=2).errors


@pytest.mark.parametrize(
    "text",
    [
        "KIND,X,Y,Type\nCell,1,2,4\n",
        '"",kind,x,y,type,radius\n1,Cell,+1,2e0,4.0,NA\n,,,,,\n',
        "kind,x,y,type\rCell,1,2,4\r",
        ";kind;x;radius;y;type;\n0;Cell;1;;2;4;\n",
        "kind\tx\ty\ttype\tradius\nCell\t1\t2\t4\t\n",
    ],
    ids=["capitals", "from_r", "carriage_returns", "semicolons", "tabs"],
)
def test_other_spellings_give_the_clean_files_state(imported, tmp_path, text):
    (tmp_path / "clean.csv").write_text("kind,x,y,type\nCell,1,2,4\n")
    (tmp_path / "other.csv").write_text(text)
    assert digest(imported(tmp_path / "other.csv")) == digest(imported(tmp_path / "clean.csv"))


@pytest.mark.parametrize("ending", ["grids.csv", "messages.csv", "provenance.json"])
def test_an_export_that_lacks_a_file_is_refused(dish, imported, tmp_path, ending):
    file = export(dish, tmp_path / "a.csv")
    (tmp_path / f"a.{ending}").unlink()
    assert ending in imported(file, code=2).errors
    assert imported(file, "--as-is").done["agents"] == 6


@pytest.mark.parametrize("release", ["this", "earlier"])
def test_agents_that_were_copied_alone_are_refused(dish, model, imported, tmp_path, release):
    file = export(dish, tmp_path / "export/a.csv")
    alone = shutil.copy(file if release == "this" else as_an_earlier_release_wrote(file), tmp_path)
    assert "--as-is" in imported(alone, code=2).errors
    assert "0 of 4 voxels" in imported(alone, "--as-is").errors
    with pytest.raises(halosim.BadInput, match="as_is=True"):
        halosim.reference(model, seed=1, steps=0, first_state=alone)
    assert halosim.reference(model, seed=1, steps=0, first_state=alone, as_is=True).agents == 6


@pytest.mark.parametrize("ending", ["csv", "messages.csv", "provenance.json"])
def test_a_file_of_another_step_is_refused(dish, imported, tmp_path, ending):
    export(dish, tmp_path / "earlier/a.csv", "--step=0")
    file = export(dish, tmp_path / "a.csv")
    shutil.copy(tmp_path / f"earlier/a.{ending}", tmp_path)
    assert "of another export" in imported(file, code=2).errors


def test_grids_that_were_cut_short_are_refused(dish, imported, tmp_path):
    file, grids = export(dish, tmp_path / "a.csv"), tmp_path / "a.grids.csv"
    grids.write_text("".join(grids.read_text().splitlines(keepends=True)[:-1]))
    assert "cut short" in imported(file, code=2).errors


def test_grids_that_end_at_any_row_give_the_runs_state_or_are_refused(dish, imported, tmp_path):
    """A voxel that is missing may have had the model's own first value."""
    file, grids = export(dish, tmp_path / "a.csv"), tmp_path / "a.grids.csv"
    right, lines = imported(file, step=STEP).done["digest"], grids.read_text().splitlines(keepends=True)
    for lost in range(len(lines)):
        grids.write_text("".join(lines[:lost]))
        outcome = imported(file, step=STEP, code=None)
        assert outcome.code == 2 or outcome.done["digest"] == right


def test_edited_agents_go_with_no_export_that_is_in_doubt(dish, imported, tmp_path):
    parts = [pd.read_csv(export(dish, tmp_path / f"{part}.csv", f"--part={part}/2")) for part in (1, 2)]
    pd.concat(parts).to_csv(tmp_path / "both.csv")
    assert "may belong to" in imported(tmp_path / "both.csv", code=2).errors
    first = pd.read_csv(export(dish, tmp_path / "first.csv", "--step=0"))
    pd.concat([first[:1], parts[1]]).to_csv(tmp_path / "mixed.csv")
    assert "another export than the first" in imported(tmp_path / "mixed.csv", code=2).errors


def test_parts_may_be_joined(dish, imported, tmp_path):
    right = digest(imported(export(dish, tmp_path / "whole/a.csv"), step=STEP))
    parts = [export(dish, tmp_path / f"{part}.csv", f"--part={part}/2") for part in (1, 2)]
    for ending in (".csv", ".grids.csv", ".messages.csv"):
        first, second = (part.with_suffix(ending).read_text() for part in parts)
        (tmp_path / f"all{ending}").write_text(first + second.partition("\n")[2])
    assert digest(imported(tmp_path / "all.csv", step=STEP)) == right
    shutil.copy(tmp_path / "1.provenance.json", tmp_path / "all.provenance.json")
    assert digest(imported(tmp_path / "all.csv", step=STEP)) == right


def test_an_export_may_get_other_line_ends(dish, imported, tmp_path):
    right = digest(imported(file := export(dish, tmp_path / "a.csv"), step=STEP))
    for each in tmp_path.iterdir():
        each.write_bytes(each.read_bytes().replace(b"\n", b"\r\n"))
    assert digest(imported(file, step=STEP)) == right
    assert "4 of 4 voxels" in imported(file).errors


def test_an_export_without_agents_needs_its_files_too(dish, imported, tmp_path):
    file = export(dish, tmp_path / "export/a.csv", "--box=19.99,19.99,0,20,20,1")
    assert "Read 0 agents" in imported(file).errors
    assert "is not in its folder" in imported(shutil.copy(file, tmp_path), code=2).errors


def test_a_field_may_be_a_files_own_column_in_capitals(tmp_path):
    source = SOURCE.replace("uint64_t big = 0;", "float Export = 2; int Kind = 1, ID = 4;")
    (model := tmp_path / "dish.cpp").write_text(source.replace("radius, big)", "radius, Export, Kind, ID)"))
    words = [model, "--seed=1", "--steps=1", "--json"]
    right = digest(halo("run", *words, "--threads=1", "--dir", tmp_path / "run"))
    file = export(tmp_path / "run", tmp_path / "a.csv")
    assert digest(halo("reference", *words, "--import", file, "--from-step=1")) == right


@pytest.mark.parametrize("name", ["b.CSV", "b.Csv", "b.txt"])
def test_the_grids_are_found_whatever_the_suffix(imported, tmp_path, name):
    for agents, grids in (("a.csv", AIR), (name, "voxel.0,voxel.1,value\n0,0,12.5\n1,1,\n")):
        (tmp_path / agents).write_text(TWIG)
        (tmp_path / agents).with_suffix(".grids.csv").write_text(grids)
    assert digest(imported(tmp_path / name)) == digest(imported(tmp_path / "a.csv"))


@pytest.mark.parametrize("form", ["hdf5", "csv", "another_step"])
def test_an_export_that_does_not_continue_its_run_goes_on_only_if_asked(dish, imported, tmp_path, form):
    """It would meet its condition anew, and add the markers twice."""
    file = export(dish, tmp_path / ("a.csv" if form == "csv" else "a.hdf5"))
    if form == "csv":
        as_an_earlier_release_wrote(file).with_suffix(".provenance.json").unlink()
    if form == "hdf5":
        with h5py.File(file, "a") as opened:
            del opened["provenance"], opened.attrs["salt"]
    step = STEP + (form == "another_step")
    assert "continues no other" in imported(file, step=step, code=2).errors
    (warning,) = imported(file, "--as-is", step=step).events("warning")
    assert "no condition met" in warning["text"]
    assert form != "hdf5" or "origin is unknown" in warning["text"]


def points_of(folder):
    return {file.stem: np.loadtxt(file, ndmin=2) for file in folder.iterdir()}


def test_swc_has_radii_and_whole_trees(dish, tmp_path):
    def trees(name, *options):
        halo("export", dish, "--format=swc", "--out", tmp_path / name, *options)
        return {root: points[:, 5].tolist() for root, points in points_of(tmp_path / name).items()}

    root = halosim.open_run(dish).agents("Cell").id[1]
    assert trees("all") == trees("root", "--box=0,0,0,5,5,1") == {root: [2, 1.5, 1]}
    assert trees("tip", "--box=5,0,0,20,20,1") == {}
    assert trees("named", "--radius-field=type") == {root: [3, 3, 3]}
    assert trees("halved", "--diameter-field=radius") == {root: [1, 0.75, 0.5]}


@pytest.mark.parametrize("periodic", [False, True])
def test_the_boxes_of_a_world_share_out_its_trees(tmp_path, periodic):
    """Links are of any length, and some parents have died."""
    walls = "world.walls = halo::Wall::periodic;" * periodic
    source = SOURCE.replace("world.size = {20, 20, depth};", "world.size = {640, 20, depth};" + walls)
    (model := tmp_path / "dish.cpp").write_text(source)
    chains = [
        [1, 2, 3],
        [5, 300, 6],
        [638, 639, 4, 30],
        [7, 600],
        [200, 8, 9],
        [None, 1.5, 320],
        [None, 100, 2],
    ]
    rows = ["kind,id,x,y,parent"]
    for tree, chain in enumerate(chains, 1):
        ids = [f"id_{0:032x}", *(f"id_{tree:016x}{point:016x}" for point in range(len(chain)))]
        rows += [f"Cell,{ids[n + 1]},{x},1,{ids[n]}" for n, x in enumerate(chain) if x is not None]
    (tmp_path / "a.csv").write_text("\n".join(rows))
    run = tmp_path / "run"
    halo("run", model, "--seed=1", "--steps=0", "--threads=1", "--import", tmp_path / "a.csv", "--dir", run)

    def trees(name, *options):
        halo("export", run, "--format=swc", "--out", tmp_path / name, *options)
        return [(file.name, file.read_text()) for file in (tmp_path / name).iterdir()]

    cuts = [0, 1.2, 4.5, 6.5, 7.5, 10, 630, 640]
    shares = [trees(f"{low}", f"--box={low},0,0,{high},2,1") for low, high in itertools.pairwise(cuts)]
    assert [len(share) for share in shares] == [1, 1, 1, 1, 0, 2, 1]
    assert sorted(itertools.chain(*shares)) == sorted(trees("all"))


def test_no_name_is_a_formula(dish, tmp_path):
    export(dish, tmp_path / "a.csv")
    halo("export", dish, "--format=observables", "--out", tmp_path / "series.csv")
    for name in ("a.grids.csv", "series.csv"):
        for separator in ",;":
            rows = csv.reader((tmp_path / name).read_text().splitlines(), delimiter=separator)
            assert not [cell for row in rows for cell in row if cell.strip().startswith(tuple("=+-@"))]
    assert list(halosim.open_run(dish).observables().columns[3:]) == ["=1+1", "a; @b", "'-c"]


CELLS = pd.DataFrame({"x": [1.0, 2.5], "y": [4.0, 5.0]})
EXPORTED = CELLS.assign(id=[f"id_{digit * 32}" for digit in "ab"], radius=[0.5, np.nan])


def first_step(model, cells, grids=None, **parameters):
    state = halosim.FirstState({"Cell": cells}, grids or {})
    return halosim.reference(model, seed=1, steps=0, parameters=parameters, first_state=state)


def test_what_is_masked_in_python_is_left_out(model):
    air = np.array([[[1.0], [-9999.0]], [[3.0], [4.0]]])
    right = first_step(
        model, CELLS.assign(type=[1, 3], radius=[0.1, 1]), {"+air": np.where(air < 0, 38, air)}
    )
    masked = {"type": np.ma.masked_less([1, -9], 0), "radius": np.ma.masked_less([0.1, -9], 0)}
    for cells in (dict(CELLS) | masked, CELLS.assign(type=[1, None], radius=[0.1, None]).convert_dtypes()):
        assert first_step(model, cells, {"+air": np.ma.masked_less(air, 0)}) == right


@pytest.mark.parametrize(
    ("cells", "others", "advice"),
    [
        (CELLS, {"depth": 10}, "column 'z' is missing"),
        (CELLS.assign(**{"radius.1": 7.0}), {}, "radius.1: the model has no such"),
        (CELLS.assign(type=[1, None]), {}, "row 1: column 'type' must be a whole number"),
        (CELLS.assign(big=2.0**60), {}, "row 0: .*has lost digits"),
        (CELLS.assign(parent=[0, 7]), {}, "row 1: 'parent' leads to"),
        ({"position": np.ma.masked_less([[1, 2, 0], [-9, 2, 0]], 0)}, {}, "row 1: column 'position'"),
        (CELLS, {"grids": {"+air": np.ones((1, 2, 2))}}, r"needs \(2, 2, 1\)"),
        (EXPORTED.convert_dtypes(), {}, "row 1: column 'radius' is empty"),
        (EXPORTED.astype(object), {}, "row 1: column 'radius' is empty"),
        (CELLS.assign(**{"Unnamed: 0": [0, 1], "parent": [1, 0]}), {}, "call that 'id'"),
    ],
    ids=["no_z", "numbered_twin", "nan", "rounded", "link", "masked", "turned_grid", "na", "object", "rows"],
)
def test_python_is_refused_what_a_file_is(model, cells, others, advice):
    with pytest.raises(halosim.BadInput, match=advice):
        first_step(model, cells, **others)


def test_a_sweep_outlives_a_run_that_fails(model):
    job = {"seeds": [1], "steps": 3, "at_once": 1}
    with pytest.warns(halosim.HaloWarning, match="1 of the sweep's 3 runs failed.*fails_with=1,"):
        runs = halosim.sweep(
            model, parameters={"fails_with": [-1, 1, 9], "plain": True}, allow_failures=True, **job
        ).squeeze()
    np.testing.assert_array_equal(runs["=1+1"], [[1] * 3, [np.nan] * 3, [1] * 3])
    assert ["it went wrong" in reason for reason in runs.failure.values] == [False, True, False]
    with pytest.raises(halosim.RunFailed, match="it went wrong"):
        halosim.sweep(model, parameters={"fails_with": 0}, **job)


def test_a_provenance_may_be_long_and_no_depth_of_it_crashes_the_import(dish, imported, tmp_path):
    """A parser that searched a list after each item would take hours."""
    right = digest(imported(file := export(dish, tmp_path / "a.csv")))
    provenance = file.with_suffix(".provenance.json")
    notes = f'{{"deep": {"[" * 10**6}{"]" * 10**6}, "long": {json.dumps([{}] * 3 * 10**6)},'
    provenance.write_text(provenance.read_text().replace("{", notes, 1))
    assert digest(imported(file)) == right


def test_an_export_of_the_first_releases_may_be_replaced(dish, imported, tmp_path):
    file = as_an_earlier_release_wrote(export(dish, tmp_path / "a.csv", "--step=0"))
    file.with_suffix(".provenance.json").unlink()
    assert imported(export(dish, file), step=STEP).events("warning") == []
