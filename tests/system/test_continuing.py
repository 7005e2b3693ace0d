"""Runs that start from another run's state: no id comes twice, and none of the state is lost or swapped."""

import csv
import json
import re
import shutil

import h5py
import pytest

from harness import Scenario, halo, plugin_for_tests, run

HERDS, REORDERED = plugin_for_tests("herds"), plugin_for_tests("herds_reordered")
FIRST = Scenario(HERDS, steps=30)
KEPT = 12  # the sheep have been shorn by then, and not yet sold
FORMATS = pytest.mark.parametrize("file_format", ["csv", "hdf5"])


@pytest.fixture(scope="module")
def first(tmp_path_factory):
    folder = tmp_path_factory.mktemp("herds")
    outcome = run(FIRST, folder, "--nodes", 2, "--threads", 1, "--keep", KEPT)
    outcome.folder = folder
    yield outcome
    shutil.rmtree(folder)


def export(source, out, *arguments):
    halo("export", source, "--format", out.suffix[1:], "--out", out, *arguments)
    return out


def rows_of(path):
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def go_on(folder, steps, *arguments, nodes=1):
    """Runs, and checks the result against the reference's and for ids that are there twice."""
    words = [*arguments, "--steps", steps, "--json"]
    outcome = halo("run", *words, "--dir", folder, "--nodes", nodes, "--threads", 1)
    outcome.rows = rows_of(export(folder, folder.with_suffix(".csv")))
    ids = [row["id"] for row in outcome.rows]
    assert len(set(ids)) == len(ids)
    assert outcome.done["digest"] == halo("reference", *words).done["digest"]
    return outcome


def reference_from(file, step, *arguments, model=HERDS, code=0):
    words = [model, "--seed", 1, "--steps", FIRST.steps, "--import", file, "--from-step", step, *arguments]
    return halo("reference", *words, "--json", code=code)


@pytest.mark.parametrize("from_step", [0, 5])
def test_an_export_that_is_imported_with_its_own_seed_repeats_no_id(first, tmp_path, run_dir, from_step):
    file = export(first.folder, tmp_path / "grown.csv")
    start = ["--import", file, "--from-step", from_step, *(["--as-is"] if from_step else [])]
    again = go_on(run_dir, 20, HERDS, "--seed", 1, *start, nodes=3)
    assert {row["seed"] for row in again.rows if row["kind"] == "Goat"} == {"1"}
    assert {row["seed"] for row in again.rows if row["kind"] == "Sheep"} == {"0", "1"}


def test_no_id_comes_twice_along_a_chain_of_exports_and_branches(first, tmp_path):
    a, b, c, d = (tmp_path / name for name in "abcd")
    go_on(a, 8, HERDS, "--seed", 2, "--import", export(first.folder, tmp_path / "first.hdf5"))
    go_on(b, 16, "--from", a, "--seed", 1)
    go_on(c, 20, HERDS, "--seed", 1, "--import", export(b, tmp_path / "b.hdf5"), "--from-step", 16)
    go_on(d, 14, HERDS, "--seed", 1, "--import", export(c, tmp_path / "c.hdf5"), "--from-step", 7, "--as-is")


def test_a_step_that_was_edited_does_not_make_an_export_continue(first, tmp_path, run_dir):
    file = export(first.folder, tmp_path / "grown.csv")
    provenance = tmp_path / "grown.provenance.json"
    provenance.write_text(json.dumps(json.loads(provenance.read_text()) | {"step": "5"}))
    assert (
        "other random numbers"
        in go_on(run_dir, 20, HERDS, "--seed=1", "--import", file, "--from-step=5", "--as-is").errors
    )


def test_an_export_that_has_lost_its_provenance_is_not_taken_for_an_earlier_versions(tmp_path, run_dir):
    start = ["--import", tmp_path / "state.hdf5"]
    run(Scenario("epidemic", 2), tmp_path / "a", "--threads", 1)
    export(tmp_path / "a", start[1])
    run(Scenario("epidemic", 1), run_dir, *start, "--threads", 1)
    with h5py.File(export(run_dir, start[1]), "a") as file:
        del file["provenance"]
    again = halo("reference", *Scenario("epidemic", 2).arguments(), *start, "--from-step=1", "--as-is")
    assert "other random numbers" in again.errors


def test_no_agent_may_have_the_id_under_which_a_plot_adds_agents(tmp_path, run_dir):
    """Its children would have the ids of the added ones."""
    (tmp_path / "one.csv").write_text(f"kind,id,x,y,z\nSheep,{2**40},1,2,3\n")
    words = [HERDS, "--steps=4", "--set=division=1", "--import", tmp_path / "one.csv"]
    assert "another --seed" in halo("reference", *words, "--seed=0", code=2).errors
    halo("run", *words, "--seed=1", "--dir", run_dir, "--threads", 1)
    assert "another --seed" in halo("reference", "--from", run_dir, "--steps=8", "--seed=0", code=2).errors


def test_an_import_gives_the_same_run_in_any_format_and_order(first, tmp_path):
    lines = export(first.folder, tmp_path / "a.csv").read_text().splitlines(keepends=True)
    export(first.folder, tmp_path / "b.csv").write_text("".join([lines[0], *reversed(lines[1:])]))
    files = [tmp_path / "a.csv", tmp_path / "b.csv", export(first.folder, tmp_path / "c.hdf5")]
    assert len({reference_from(file, 0).done["digest"] for file in files}) == 1


@FORMATS
def test_an_export_goes_on_with_its_readings_and_conditions(first, tmp_path, run_dir, file_format):
    file = export(first.folder, tmp_path / f"state.{file_format}", "--step", KEPT)
    again = go_on(run_dir, FIRST.steps, HERDS, "--seed", 1, "--import", file, "--from-step", KEPT, nodes=2)
    assert again.done["digest"] == first.done["digest"]
    assert again.events("warning") == []


def test_exports_whose_names_differ_only_in_their_endings_share_no_file(first, tmp_path):
    for name, step in [("cells.12", KEPT), ("cells.30", 30), ("cells", 30), ("cells.csv", 30)]:
        halo("export", first.folder, "--format=csv", "--step", step, "--out", tmp_path / name)
    assert len(list(tmp_path.iterdir())) == 4 * 4
    assert reference_from(tmp_path / "cells.12", KEPT).done["digest"] == first.done["digest"]


def test_a_run_that_began_with_an_import_goes_on_in_every_way(first, tmp_path, run_dir):
    start = [HERDS, "--seed", 1, "--import", export(first.folder, tmp_path / "grown.csv")]
    whole = halo("reference", *start, "--steps", FIRST.steps, "--json").done["digest"]
    halo("run", *start, "--steps", KEPT, "--keep", 10, "--dir", run_dir, "--threads", 1)
    halo("verify", run_dir, "--sample", "--from", 10)
    for file in ("state.csv", "state.hdf5"):
        assert reference_from(export(run_dir, tmp_path / file), KEPT).done["digest"] == whole
    halo("archive", run_dir, "--out", tmp_path / "archive")
    assert go_on(tmp_path / "branch", FIRST.steps, "--from", tmp_path / "archive").done["digest"] == whole
    assert halo("resume", run_dir, "--steps", FIRST.steps, "--json").done["digest"] == whole


def test_an_export_of_an_earlier_version_says_that_it_does_not_go_on(tmp_path, run_dir):
    scenario = Scenario("epidemic", 10)
    run(scenario, run_dir, "--keep", 5, "--threads", 1)
    with h5py.File(export(run_dir, tmp_path / "old.hdf5", "--step", 5), "a") as file:
        del file["provenance"], file.attrs["salt"]
    export(run_dir, tmp_path / "old.csv", "--step", 5)
    (tmp_path / "old.provenance.json").unlink()
    words = ["reference", *scenario.arguments(), "--from-step", 5, "--json", "--import"]
    assert "other random numbers" in halo(*words, tmp_path / "old.hdf5", code=2).errors
    assert "other random numbers" in halo(*words, tmp_path / "old.csv", code=2).errors


def test_an_export_of_the_last_step_of_a_run_that_has_ended_makes_no_step(tmp_path, run_dir):
    ended = run(Scenario(HERDS, 30, "ends=true"), run_dir, "--threads", 1).done
    assert ended["step"] < KEPT
    again = reference_from(export(run_dir, tmp_path / "last.csv"), ended["step"], "--set=ends=true").done
    assert (again["step"], again["digest"]) == (ended["step"], ended["digest"])


def check_same_rows(a, b):
    for suffix in (".csv", ".grids.csv"):
        texts = (path.with_suffix(suffix).read_text() for path in (a, b))
        # The export's name comes from the digest, which depends on the order of the declarations.
        ours, theirs = (re.sub(r",state_\w+", "", text).splitlines() for text in texts)
        assert sorted(ours) == sorted(theirs)


def test_a_branch_may_declare_things_in_another_order(first, tmp_path, run_dir):
    start = ["--from", first.folder, "--from-step", KEPT, "--past-treatments"]  # as both have added agents
    go_on(run_dir, FIRST.steps, REORDERED, *start, nodes=2)
    check_same_rows(run_dir, export(first.folder, tmp_path / "first.csv"))


@FORMATS
def test_an_import_may_be_into_a_model_that_declares_things_in_another_order(first, tmp_path, file_format):
    """The export lacks a grid, so that neither run continues the first, and both draw alike."""
    file = export(first.folder, tmp_path / f"state.{file_format}", "--step", KEPT)
    if file_format == "csv":
        grids = tmp_path / "state.grids.csv"
        grids.write_text("".join(grids.read_text().splitlines(keepends=True)[:1]))
    else:
        with h5py.File(file, "a") as opened:
            del opened["grids/grass"]
    for model in (HERDS, REORDERED):
        start = ["--import", file, "--from-step", KEPT, *(["--as-is"] if file_format == "csv" else [])]
        go_on(tmp_path / model.stem, FIRST.steps, model, "--seed=1", *start)
    check_same_rows(tmp_path / HERDS.stem, tmp_path / REORDERED.stem)


def test_a_branch_with_another_threshold_keeps_the_condition_that_was_met(first):
    words = ["--from", first.folder, "--from-step", KEPT, "--steps", FIRST.steps, "--set=limit=400", "--json"]
    assert "a condition of world.when has changed" in halo("reference", *words, code=2).errors
    assert halo("reference", *words, "--from-here").done["digest"] == first.done["digest"]


def test_the_imported_step_has_the_voxels_that_were_not_given(tmp_path, run_dir):
    (tmp_path / "few.csv").write_text("kind,x,y,z\nSheep,1,2,3\n")
    (tmp_path / "few.grids.csv").write_text("kind,voxel.0,voxel.1,voxel.2,value\ngrass,1,0,0,7\n")
    run(FIRST, run_dir, "--import", tmp_path / "few.csv", "--threads", 1)
    truth = halo("reference", HERDS, "--seed=1", "--steps=0", "--import", tmp_path / "few.csv", "--json").done
    with h5py.File(export(run_dir, tmp_path / "first.hdf5", "--step", 0)) as file:
        assert file["grids/grass"][0, 0].tolist() == [102.5, 7, 112.5, 117.5]
        assert file["grids/thistles"][1, 2].tolist() == [3.5, 8.5, 13.5, 18.5]
        assert file.attrs["digest"].decode() == truth["digest"]


@pytest.mark.parametrize("option", ["--import", "--from"])
def test_an_empty_path_is_not_taken_for_none(option):
    assert option in halo("reference", *FIRST.arguments(), option, "", code=2).errors


TALKERS = """
#include <halo/halo.hpp>
struct Cell { double level = 0; HALO_PRIVATE(level) };
struct Word { std::array<double, 120> sounds{}; HALO_FIELDS(sounds) };
struct Talkers {
  void setup(halo::World& world) { world.size = {6, 6, 6}; world.message<Word>(); }
  void populate(halo::Plot& plot) const {
    for (auto left = plot.share(2000); left > 0; --left)
      plot.add(Cell{plot.uniform()}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    for (const auto word : self.messages<Word>()) self->level += 0.01 * (word->sounds[0] - self->level);
    for (const auto other : self.neighbours()) self.send(other, Word{{self->level}});
  }
};
HALO_MODEL(Talkers, Cell)
"""


def test_a_state_whose_agent_messages_far_outweigh_its_agents_can_be_imported(tmp_path):
    model = tmp_path / "talkers.cpp"
    model.write_text(TALKERS)
    whole = run(Scenario(model, steps=2), tmp_path / "whole", "--keep=1")
    file = export(tmp_path / "whole", tmp_path / "state.hdf5", "--step=1")
    assert file.stat().st_size > 50 << 20
    words = [model, "--seed=1", "--steps=2", "--import", file, "--from-step=1", "--json"]
    assert halo("run", *words, "--dir", tmp_path / "rest", "--nodes=2").done["digest"] == whole.done["digest"]
    assert halo("reference", *words).done["digest"] == whole.done["digest"]
