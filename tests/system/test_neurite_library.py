"""halo/neurite.hpp does what docs/neurites.md says. test_tissue_models.py has a whole network."""

import textwrap

import numpy as np
import pytest
import scipy.sparse
import scipy.spatial

import halosim
from checks import check_equals_reference, joined
from harness import HALO, ROOT, Scenario, halo, plugin_for_tests, reference, run

THICK_NEURITES = plugin_for_tests("thick_neurites")
TRACT = plugin_for_tests("tract")


def last_observed(settings):
    series = joined(reference(Scenario(THICK_NEURITES, 60, settings)).events("state"), "observables")
    return {name: values[-1] for name, values in series.items()}


def test_a_segment_tapers_with_the_tips_that_it_feeds():
    last = last_observed("diameter=0")
    assert last["tips"] > 1
    assert (last["thinnest"], last["thickest"]) == pytest.approx((0.5, min(0.5 * last["tips"] ** 0.5, 1.5)))


def test_a_model_can_keep_its_own_diameters():
    last = last_observed("diameter=1.25")
    assert last["thinnest"] == last["thickest"] == 1.25


def test_a_segment_too_thick_for_the_range_of_contact_fails_the_step():
    failed = halo("reference", THICK_NEURITES, "--seed", 1, "--steps", 3, "--set", "diameter=2", code=1)
    assert "thickest_segment" in failed.errors


@pytest.mark.parametrize(
    "settings", ["segment_length=2", "segment_length=5", "segment_length=7.5", "length=100"]
)
def test_a_path_is_as_long_as_its_links_and_reaches_as_far_as_asked(settings):
    """The short world ends at a closed wall. A rule visits its children after it has made one."""
    series = joined(reference(Scenario(TRACT, 2000, settings)).events("state"), "observables")
    assert series["cones"][-1] == 0
    assert series["path"][-1] == pytest.approx(series["links"][-1], rel=1e-3)
    free = joined(reference(Scenario(TRACT, 2000, "segment_length=2")).events("state"), "observables")
    assert 0.7 * 200 <= free["path"][-1] <= 1.3 * 200
    assert series["path"][-1] == pytest.approx(free["path"][-1], rel=0.1)  # a wall squeezes links


def test_a_cone_that_a_wall_holds_back_forks_no_more_than_a_free_one_and_stops():
    def observed(steps, settings):
        return joined(reference(Scenario(TRACT, steps, settings)).events("state"), "observables")

    free, held = (observed(400, f"forking=0.01 length={length}")["children"][-1] for length in (400, 100))
    assert held < 1.5 * free
    assert observed(4200, "waver=0 length=60")["cones"][-1] == 0


def test_a_segment_length_that_no_link_can_have_fails_by_name():
    failed = halo("reference", *Scenario(TRACT, 50, "segment_length=20").arguments(), code=1)
    assert "segment_length is 20" in failed.errors and "longer than 7.5" in failed.errors


def test_the_documented_connectome_is_square(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    recipe = (ROOT / "docs/neurites.md").read_text().partition("In Python:")[2]
    names = {"halosim": halosim, "np": np, "scipy": scipy}
    names["run"] = halosim.run(
        "network", seed=1, steps=220, parameters={"neurons": 40}, dir=run_dir, threads=1
    )
    exec(textwrap.dedent(recipe), names)
    assert names["matrix"].shape == (40, 40) and names["matrix"].nnz > 0


def test_cylinders_overlap_less_than_beads(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))

    def overlaps(length):
        """The pairs of different neurons' segments whose axes come within the thinnest diameter."""
        scenario = Scenario(plugin_for_tests("arbors"), 150, f"fate=rest cylinder_length={length}")
        check_equals_reference(scenario, run(scenario, run_dir / str(length), "--nodes", 2))
        segments = halosim.open_run(run_dir / str(length)).agents("Neurite")
        parents = halosim.rows_of(segments["segment.parent"], segments)
        rows = np.repeat(np.flatnonzero(parents >= 0), 10)
        ends = segments["position"]
        links = (ends[parents[rows]] - ends[rows] + 10) % 20 - 10  # the sides are multiples of 20
        points = ends[rows] + links * (np.arange(len(rows)) % 10 / 10)[:, None]
        pairs = np.unique(rows[scipy.spatial.KDTree(points).query_pairs(0.5, output_type="ndarray")], axis=0)
        return np.not_equal(*segments["segment.neuron"].to_numpy()[pairs].T).sum()

    beads, cylinders = overlaps(0), overlaps(2)
    assert 10 * cylinders < beads
