"""An export means to the model that imports it what it meant to its own run, or it is refused."""

import gzip
from pathlib import Path

import h5py
import numpy as np
import pandas as pd
import pytest

import halosim
from harness import HALO, halo

SOURCE = """
#include <vector>
enum class Health : uint8_t { well, ill };
struct Cell {
  double got = 0, zero = -0.0, step = 0.25;
  uint32_t barcode = 0;
  Health health = Health::ill;
  std::array<halo::Vec3, 2> ends{};
  halo::Id firstborn;
  HALO_PRIVATE(got, zero, step, barcode, health, ends, firstborn)
};
struct Bud { uint8_t barcode = 1; HALO_PRIVATE(barcode) };
enum class Route : uint8_t { vein, gut };
struct Dose {
  double amount = 0, potency = 1;
  halo::Id donor;
  Route route = Route::vein;
  HALO_FIELDS(amount, potency, donor, route)
};
struct Level { double level; };
struct Post {
  int voxels = 2;
  double minutes = 1;
  std::vector<Level> levels;
  void parameters(halo::Parameters& p) {
    p.add("voxels", voxels, {1, 9}, "along x and y");
    p.add("minutes", minutes, {1, 99}, "in a step");
    p.add("levels", levels, {{"level", &Level::level}}, "a table");
  }
  void setup(halo::World& world) {
    world.size = {9, 9, 0};
    world.units = {.time = "min", .time_step = minutes};
    world.message<Dose>();
    world.count("cells");
    world.substance({.name = "oxygen", .voxels = {voxels, voxels, 1}, .diffusion = 1});
  }
  void step(halo::Self<Cell> self) const {
    for (const auto dose : self.messages<Dose>()) self->got += dose->amount * dose->potency;
    if (!levels.empty()) self->got = levels[0].level;
    if (self.step() != 1) return;
    const halo::Id bud = self.give_birth(Bud{}, {});
    if (!self->firstborn) self->firstborn = bud;
  }
  void step(halo::Self<Bud> self) const { self.die(); }
};
HALO_MODEL(Post, Cell, Bud)
"""
CELLS = {"x": [5, 6], "y": [5, 6]}


@pytest.fixture(scope="module")
def model(tmp_path_factory):
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALO", str(HALO))
        yield halosim.build(SOURCE, tmp_path_factory.mktemp("post") / "post.so")


@pytest.fixture(autouse=True)
def start(model, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def run(state=CELLS, grids=None, steps=1, **options):
        state = halosim.FirstState({"Cell": state}, grids or {}) if isinstance(state, dict) else state
        return halosim.run(model, seed=1, steps=steps, threads=1, first_state=state, **options)

    return run


def with_messages(text):
    pd.DataFrame(CELLS).assign(kind="Cell").to_csv("own.csv", index=False)
    Path("own.messages.csv").write_text(text)
    return "own.csv"


def test_a_message_may_be_called_by_its_name_and_its_links_are_checked(start):
    text = "kind,to,from,sequence,amount,potency,donor\nDose,1,2,0,5,1,"
    assert list(start(with_messages(text + "2")).agents("Cell").got) == [5, 0]
    with pytest.raises(halosim.BadInput, match="which no agent has"):
        start(with_messages(text + "77"))


def test_the_messages_of_an_export_reach_only_its_own_agents(start):
    run = start(with_messages("to,from,sequence,amount,potency\n1,2,0,5,1\n2,1,0,7,1\n"))
    run.export("a.h5", "hdf5", step=0)
    with h5py.File("a.h5", "r+") as file:
        stays = (cells := file["agents/Cell"])["position"][:, 0] > 5
        for field in list(cells):
            cells[field] = cells.pop(field)[:][stays]
    assert list(start("a.h5").agents("Cell").got) == [7]

    run.export("a.csv", "csv", step=0)
    Path("a.messages.csv.gz").write_bytes(gzip.compress(Path("a.messages.csv").read_bytes()))
    Path("a.messages.csv").unlink()
    run.export("a.csv", "csv", kinds="Cell")
    with pytest.raises(halosim.BadInput, match="not among the files"):
        start("a.csv")


@pytest.mark.parametrize(
    ("fields", "grids", "words"),
    [
        ({"barcode": np.float32([1, 123456789])}, {}, "lost digits"),
        ({"id": np.float16([1, 2049])}, {}, "lost digits"),
        ({"ends": np.ones((2, 3, 2))}, {}, "last axis"),
        ({}, {"oxygen": -np.ones((2, 2, 1))}, "negative"),
    ],
)
def test_values_that_cannot_be_what_was_meant_are_refused(start, fields, grids, words):
    with pytest.raises(halosim.BadInput, match=words):
        start(CELLS | fields, grids)


def test_nan_beside_a_gap_and_a_table_of_float32_keep_their_values(start):
    np.testing.assert_equal(start(CELLS | {"step": [None, np.nan]}).arrays("Cell")["step"], [0.25, np.nan])
    levels = pd.DataFrame({"level": np.float32([0.1])})
    assert start(parameters={"levels": levels}).agents("Cell").got[0] == float(np.float32(0.1))


def test_an_export_is_not_put_into_other_voxels_enums_or_parameters(model, start):
    run = start(parameters={"minutes": 5})
    run.export("a.csv", "csv")
    with pytest.raises(halosim.BadInput, match=r"has \(2, 2, 1\) voxels"):
        start("a.csv", parameters={"voxels": 4})

    words = ["reference", model, "--seed=1", "--steps=2", "--from-step=1", "--import=a.csv"]
    assert "--set minutes=5" in halo(*words, code=2).errors
    halo(*words, "--set=minutes=1")

    edited = halosim.build(SOURCE.replace("well, ill", "well, exposed, ill"), "edited.so")
    with pytest.raises(halosim.BadInput, match="'ill' is 1 in the export and 2"):
        halosim.reference(edited, seed=1, steps=0, first_state="a.csv")
    pd.read_csv("a.csv").query("kind == 'Cell'").assign(health=["ill", 1]).to_csv("mixed.csv")
    with pytest.raises(halosim.BadInput, match="'ill' is 1"):
        halosim.reference(edited, seed=1, steps=0, first_state="mixed.csv")
    halo("reference", edited, "--seed=1", "--steps=0", "--import=a.csv", "--ignore=health")
    run.export("a.csv", "csv", labels=True)
    again = halosim.run(edited, seed=1, steps=0, threads=1, first_state="a.csv")
    assert list(again.agents("Cell", names=True).health) == ["ill", "ill"]


def test_no_newborn_has_the_id_of_a_dead_agent_that_a_link_leads_to(start):
    founders = start(steps=4).arrays("Cell")
    newborn = start(founders, steps=4, lineage=True).table("births")
    assert len(newborn) == 2
    assert list(halosim.rows_of(founders["firstborn"], newborn)) == [-1, -1]


def test_a_negative_zero_comes_through_pandas(start):
    start().export("a.csv", "csv", kinds="Cell")
    assert np.signbit(pd.read_csv("a.csv").zero).all()


def test_parts_that_have_only_agents_may_be_joined():
    run = halosim.run("epidemic", seed=1, steps=4, keep=[2], threads=1)
    for part in range(2):
        run.export(f"{part}.csv", "csv", step=2, part=(part, 2))
    pd.concat(pd.read_csv(f"{part}.csv", dtype=str) for part in range(2)).to_csv("all.csv", index=False)
    done = halo(
        "reference", "epidemic", "--seed=1", "--steps=4", "--from-step=2", "--import=all.csv", "--json"
    )
    assert done.done["digest"] == run.status().saved.digest


def test_parts_and_the_references_frames_have_the_runs_times(start):
    def times_in(path):
        with h5py.File(path) as file:
            return file["VTKHDF/Steps/Values"][:].tolist()

    run = start(steps=4)
    run.export("split", "vtkhdf", split=True)
    assert times_in(next(Path("split").glob("*.part-*"))) == [4]
    halo(
        "reference",
        "--from",
        run.path,
        "--steps=6",
        "--set=minutes=10",
        "--frames=every=2",
        "--record-to=rows",
    )
    halosim.open_run("rows").export("film.vtkhdf", "vtkhdf", table="frames")
    assert times_in("film.vtkhdf") == [4, 24]


def test_an_export_has_the_columns_and_the_form_that_were_asked_for(start):
    run = start(steps=0, frames=1)
    assert "cells" in run.observables()
    assert list(run.table("frames", kinds="Cell", fields=["step"])["field.step"]) == [0.25, 0.25]
    with pytest.raises(halosim.BadInput, match="compressed"):
        run.export("a.csv.gz", "csv")


@pytest.mark.parametrize(
    "text", ["amount\n1,2,0,5\n", "amount,potency\n1,2,0,5,\n"], ids=["no_column", "gap"]
)
def test_a_field_that_a_message_leaves_out_has_its_default(start, text):
    assert list(start(with_messages("to,from,sequence," + text)).agents("Cell").got) == [5, 0]


def test_vtk_shows_no_kind_a_zero_for_a_field_that_it_has_in_another_type(start):
    start().export("a.vtkhdf", "vtkhdf")
    with h5py.File("a.vtkhdf") as file:
        assert [name for name in file["VTKHDF/PointData"] if "barcode" in name] == [
            "barcode_of_Bud",
            "barcode_of_Cell",
        ]


def test_an_export_of_frames_through_a_link_leaves_no_grid_of_another_step(start):
    (run := start(frames=1)).export("store/t.vtkhdf", "vtkhdf")
    Path("latest.vtkhdf").symlink_to("store/t.vtkhdf")
    with pytest.raises(halosim.BadInput, match="earlier export"):
        run.export("latest.vtkhdf", "vtkhdf", table="frames", step=0)


def test_the_settings_of_an_earlier_releases_hdf5_are_checked_too(model, start):
    start(parameters={"minutes": 5}).export("a.h5", "hdf5")
    with h5py.File("a.h5", "r+") as file:
        text = file["provenance"][:].tobytes().replace(b"settings", b"unlisted")
        file["provenance"][:] = np.frombuffer(text, np.uint8)
    words = ["reference", model, "--seed=1", "--steps=2", "--from-step=1", "--import=a.h5"]
    assert "--set minutes=5" in halo(*words, code=2).errors


def test_the_enums_of_messages_are_not_given_other_meanings(start):
    start(with_messages("to,from,sequence\n1,2,0\n"), steps=0).export("a.h5", "hdf5")
    with pytest.raises(halosim.BadInput, match="'gut' is 1 in the export and 0"):
        halosim.reference(SOURCE.replace("vein, gut", "gut, vein"), seed=1, steps=0, first_state="a.h5")
