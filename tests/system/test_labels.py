"""Units, times and the names of enums, as docs/labels.md describes them."""

import json

import h5py
import pandas as pd
import pytest

import halosim
from harness import HALO, plugin_for_tests

PLATE = plugin_for_tests("plate")


@pytest.fixture(scope="module", autouse=True)
def built_command():
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALO", str(HALO))
        yield


@pytest.fixture(scope="module")
def run(tmp_path_factory):
    folder = tmp_path_factory.mktemp("run")
    return halosim.run(PLATE, seed=1, steps=6, dir=folder, nodes=2, threads=1, frames=3, keep=[3])


def first_state(**columns):
    return halosim.FirstState({"Bacterium": pd.DataFrame({"x": [1, 2], "y": [1, 1], **columns})})


def test_observables_have_times_and_units(run):
    series = run.observables()
    assert list(series.time) == [0.1, 0.2, 0.3, 0.4, 0.5, 0.6]
    assert not series.time_.any()
    assert series.attrs["units"] == {"largest": "µm", "time": "min"}
    assert series.equals(halosim.observe(PLATE, seed=1, steps=6, threads=1))


def test_a_branch_with_longer_steps_keeps_the_times_of_its_past(run, tmp_path):
    slow = run.branch(step=3, steps=5, parameters={"minutes": 2}, dir=tmp_path / "a", threads=1)
    on = slow.archive(tmp_path / "archive").branch(steps=6, dir=tmp_path / "b", threads=1)
    back = halosim.observe(first_state=on, steps=7, parameters={"minutes": 0.1}, threads=1)
    assert list(back.time) == [0.1, 0.2, 0.3, 2.3, 4.3, 6.3, 6.4]
    assert on.grid().time == 6.3


def test_a_sweep_has_the_time_and_the_bins_as_coordinates(tmp_path):
    alike = halosim.sweep(PLATE, seeds=[1, 2], steps=3, at_once=1)
    assert list(alike.largest.time) == [0.1, 0.2, 0.3]
    assert list(alike["sizes"].sizes_centre) == [1.125, 1.375, 1.625, 1.875]
    assert (alike.time.units, alike.largest.units, alike.sizes_centre.units) == ("min", "µm", "µm")
    assert alike.identical(halosim.sweep(PLATE, seeds=[1, 2], steps=3, dir=tmp_path))
    unlike = halosim.sweep(PLATE, seeds=[1], steps=3, parameters={"minutes": [1, 2]}, at_once=1)
    assert list(unlike.largest.sel(minutes=2, seed=1).time) == [2, 4, 6]


def test_files_have_the_labels(run, tmp_path):
    run.export(tmp_path / "a.csv", "csv")
    labels = json.loads((tmp_path / "a.provenance.json").read_text())["labels"]
    assert (labels["length_unit"], labels["time"], labels["units"]["drug"]) == ("µm", 0.6, "mg/l")
    assert labels["enums"] == {"Bacterium": {"strain": {"sensitive": 0, "resistant": 2}}}
    assert set(pd.read_csv(tmp_path / "a.csv").strain) == {-1, 0, 2}
    run.export(tmp_path / "a.vtkhdf", "vtkhdf", all_steps=True)
    run.export(tmp_path / "film.vtkhdf", "vtkhdf", table="frames", first_step=1)
    for name in ("a", "a.grid.drug", "film"):
        with h5py.File(tmp_path / f"{name}.vtkhdf") as file:
            assert list(file["VTKHDF/Steps/Values"]) == [0.3, 0.6]


def test_an_export_by_name_is_imported_with_the_same_bits(run, tmp_path):
    digests = set()
    for labels in (False, True):
        run.export(path := tmp_path / f"{labels}.csv", "csv", labels=labels)
        digests.add(halosim.reference(PLATE, seed=1, steps=2, first_state=path).digest)
    assert set(pd.read_csv(path).strain) == {"-1", "sensitive", "resistant"}
    assert len(digests) == 1


def test_python_reads_and_gives_enums_by_name(run):
    names = {-1: "-1", 0: "sensitive", 2: "resistant"}
    assert list(run.agents(names=True).strain) == list(run.agents().strain.map(names))
    assert set(run.table("lysis", names=True).strain) == {"sensitive"}
    spellings = [2, 0], ["resistant", "sensitive"], pd.Categorical(["resistant", "sensitive"])
    assert (
        len(
            {
                halosim.reference(PLATE, seed=1, steps=1, first_state=first_state(strain=each))
                for each in spellings
            }
        )
        == 1
    )
    assert "enum Bacterium.strain: sensitive=0 resistant=2\ntable lysis: strain" in halosim.describe(PLATE)


def test_mistakes_are_refused_in_the_users_own_terms():
    with pytest.raises(
        halosim.BadInput, match="^first_state, Bacterium, row 1: .* one of sensitive, resistant"
    ):
        halosim.reference(PLATE, seed=1, steps=1, first_state=first_state(strain=["resistant", "mutant"]))
    with pytest.raises(halosim.BadInput, match="no such field or column as 'Area'"):
        halosim.sweep(PLATE, seeds=[1], steps=1, first_state=first_state(Area=[1, 2]))
    with pytest.raises(halosim.BadInput, match="names 'drag'"):
        halosim.describe(PLATE, {"misspelt": True})
    with pytest.raises(halosim.BadInput, match="time_step must be above 0"):
        halosim.describe(PLATE, {"minutes": 0})


def test_pictures_and_grids_are_labelled(run):
    for step, title in ((6, "step 6, 0.6 min"), (0, "step 0, 0 min")):  # saved, and only recorded
        axes = run.picture(step=step, color="strain")
        assert (axes.get_title(), axes.get_xlabel()) == (title, "x [µm]")
        assert [text.get_text() for text in axes.get_legend().texts] == ["-1", "sensitive", "resistant"]
    bars = run.picture(color="diameter", grid="drug").figure.axes[1:]
    assert [bar.get_ylabel() for bar in bars] == ["diameter [µm]", "drug [mg/l]"]
    assert (run.grid().units, run.grid().x.units) == ("mg/l", "µm")


def test_a_film_says_when_a_grid_costs_it_the_recorded_frames(run):
    with pytest.warns(halosim.HaloWarning, match="only the kept steps"):
        assert len(run.animation(grid="drug")) == 2
