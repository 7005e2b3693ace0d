"""The live page's picture of the tissue, against what `halo export` gives, and in Chromium."""

import collections
import csv
import dataclasses
import struct

import h5py
import pytest
from selenium.webdriver import Keys
from selenium.webdriver.common.by import By
from selenium.webdriver.support.select import Select

from harness import Scenario, halo, run, wait_until
from viewers import Browser, Served

CORTEX = Scenario("cortex", 400, "scale=0.05")


@pytest.fixture(scope="module")
def grown(tmp_path_factory):
    folder = tmp_path_factory.mktemp("grown") / "run"
    return folder, run(CORTEX, folder, "--nodes=3", "--block-agents=200", "--keep-every=100")


def place(*coordinates):
    return struct.pack("3f", *map(float, coordinates))


def places_of(cloud):
    return [place(*point) for point in zip(cloud["x"], cloud["y"], cloud["z"], strict=True)]


def exported(folder, out, *options):
    """The agents by their places."""
    halo("export", folder, "--format=csv", "--out", out, *options)
    with out.open() as file:
        return {place(*(row[axis] for axis in "xyz")): row for row in csv.DictReader(file)}


def test_a_sample_has_whole_neurons_with_their_links_and_sizes(grown, tmp_path):
    saved = exported(grown[0], tmp_path / "all.csv")
    by_id = {row["id"]: row for row in saved.values()}
    with Served(grown[0], f"--points={len(saved) // 3}") as served:
        cloud = served.json("/cloud?colour=layer&hide=Signal")  # several signals may share a place
    rows = [saved[at] for at in places_of(cloud)]
    segments = collections.Counter(row["neuron"] for row in saved.values() if row["kind"] == "Segment")
    shown = collections.Counter(row["neuron"] for row in rows if row["kind"] == "Segment")
    assert 10 < len(shown) < len(segments) / 2
    assert all(count == segments[neuron] for neuron, count in shown.items())

    for row, parent, diameter, layer in zip(
        rows, cloud["parents"], cloud["diameters"], cloud["values"], strict=True
    ):
        assert diameter == pytest.approx(float(row["diameter"]))
        assert layer == int(by_id.get(row["neuron"], row)["layer"])
        if row["kind"] == "Segment":
            wraps = any(abs(float(by_id[row["parent"]][axis]) - float(row[axis])) > 50 for axis in "xy")
            assert parent == -1 if wraps else rows[parent]["id"] == row["parent"]


def test_a_cut_a_kind_and_a_kept_step_have_just_their_agents(grown, tmp_path):
    saved = exported(grown[0], tmp_path / "all.csv", "--step=200")
    with Served(grown[0]) as served:
        assert set(places_of(served.json("/cloud?step=200"))) == set(saved)
        somata = served.json("/cloud?step=200&hide=Segment&hide=Signal")
        assert set(places_of(somata)) == {at for at, row in saved.items() if row["kind"] == "Soma"}
        cut = served.json("/cloud?step=200&cut=y")
        middle, back = cut["world_size"][1] / 2, cut["high"][1]
        inside = {at for at, row in saved.items() if middle <= float(row["y"]) < back}
        assert 0 < len(inside) < len(saved) / 2
        assert set(places_of(cut)) == inside
        assert served.get("/cloud?step=201", **served.credentials)[0] == 204
        assert served.json("/cloud")["step"] == CORTEX.steps


def test_a_slice_has_the_middle_voxels_of_a_grid(grown, tmp_path):
    halo("export", grown[0], "--format=hdf5", "--out", tmp_path / "all.h5")
    with h5py.File(tmp_path / "all.h5") as file:
        grid = file["grids/cue"][:].astype("float32")
    with Served(grown[0]) as served:
        for axis, cut in enumerate("zyx"):
            values = served.json(f"/cloud?cut={cut}&grid=cue")["slice"]["values"]
            assert values == pytest.approx(grid.take(grid.shape[axis] // 2, axis).ravel(), rel=1e-6)


def test_pictures_from_a_cluster_that_loses_a_node_are_those_of_an_undisturbed_run(make_cluster, tmp_path):
    scenario = Scenario("cortex", 10**9, "scale=0.002")
    cluster = make_cluster(5).begin(scenario, save_every=50)
    view, seen = "/cloud?colour=layer&grid=cue", {}

    def picture_after(served, step):
        def look():
            cloud = served.json(view)
            seen[cloud["step"]] = cloud
            return cloud["step"] > step

        wait_until(look, f"a picture after step {step}")

    with Served(cluster.file, "--points=100", prefix=cluster.network.client_prefix) as served:
        picture_after(served, 0)
        cluster.role("worker").kill()
        picture_after(served, cluster.saved_step())
        cluster.finish()

    keep = [f"--keep={step}" for step in seen]
    run(dataclasses.replace(scenario, steps=max(seen)), tmp_path / "alone", "--nodes=1", *keep)
    with Served(tmp_path / "alone", "--points=100") as served:
        for step, cloud in seen.items():
            expected = served.json(f"{view}&step={step}")
            assert expected["share"] < 1
            for part in ("agents", "share", "x", "y", "z", "values", "parents", "diameters", "slice"):
                assert cloud[part] == expected[part]


def test_the_controls_change_the_picture(grown):
    folder, job = grown
    with Served(folder) as served, Browser() as browser:

        def painted_after(change, caption):
            with browser.redrawing("cloud"):
                change()
            browser.shows("cloud-caption", caption)
            wait_until(lambda: browser.part("cloud").get_attribute("aria-busy") == "false", "the picture")
            return browser.share_painted("cloud")

        def choose(name, value):
            return lambda: Select(browser.part(name)).select_by_value(value)

        browser.get(served.page)
        browser.shows("cloud-caption", "saved step 400")
        with_lines = painted_after(choose("cut", "y"), "with y from")
        browser.keep_picture("cut")
        kinds = {
            box.get_attribute("value"): box
            for box in browser.part("kinds").find_elements(By.TAG_NAME, "input")
        }
        assert list(kinds) == ["Soma", "Segment", "Signal"]
        assert painted_after(kinds["Segment"].click, "with y from") < 0.6 * with_lines
        assert painted_after(choose("grid", "cue"), "with y from") > 2 * with_lines
        browser.shows("cloud-legend", "cue")

        first = job.events("saved")[0]
        painted_after(lambda: browser.part("frame").send_keys(Keys.HOME), f"{first['agents']:,} agents of")
        assert browser.part("frame-step").text == f"step {first['step']}"
        painted_after(lambda: browser.part("frame").send_keys(Keys.END), "saved step 400")
        assert browser.complaints() == []


def test_a_finished_run_shows_what_its_steps_cost(grown):
    folder, job = grown
    with Served(folder) as served, Browser() as browser:
        browser.get(served.page)
        browser.shows("cost-figures", "Median step")
        assert not browser.part("nodes").is_displayed()
        assert browser.share_painted("cost-bar") > 0.95
        median_ms = float(browser.part("cost-figures").find_element(By.TAG_NAME, "dd").text.split()[0])
        assert median_ms == pytest.approx(job.done["step_ms"]["p50"], rel=0.01)
        assert browser.complaints() == []


def test_the_page_says_why_it_has_no_picture(grown, tmp_path):
    halo("archive", grown[0], "--out", tmp_path / "archive")
    next((tmp_path / "archive").rglob("*.piece")).unlink()
    with Served(tmp_path / "archive") as served, Browser() as browser:
        browser.get(served.page)
        browser.shows("cloud-caption", "No picture: no ")


def test_the_page_plays_recorded_frames_and_still_has_the_saved_step(run_dir):
    run(
        CORTEX, run_dir, "--nodes=2", "--save-every=150", "--frames=every=30,kinds=Soma,fields=layer,diameter"
    )
    recorded = exported(run_dir, run_dir.with_name("frame.csv"), "--table=frames", "--step=330")
    with Served(run_dir) as served, Browser() as browser:
        (film,) = wait_until(lambda: served.json("/news")["run"], "the run")["films"]
        assert film == {"name": "frames", "frames": list(range(0, 400, 30))}
        cloud = served.json("/cloud?film=frames&step=330&colour=layer")
        assert dict(zip(places_of(cloud), cloud["values"], strict=True)) == {
            at: int(row["layer"]) for at, row in recorded.items()
        }
        assert cloud["agents"] == len(recorded)

        browser.get(served.page)
        browser.shows("cloud-caption", "recorded at step 390")
        browser.part("frame").send_keys(Keys.ARROW_LEFT)
        browser.shows("cloud-caption", "recorded at step 360")
        Select(browser.part("film")).select_by_visible_text("saved steps")
        browser.shows("cloud-caption", "of saved step 400")
        assert browser.complaints() == []
