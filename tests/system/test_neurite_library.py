"""halo/neurite.hpp does what docs/neurites.md says. test_tissue_models.py has a whole network."""

import pytest

from checks import joined
from harness import Scenario, halo, plugin_for_tests, reference

THICK_NEURITES = plugin_for_tests("thick_neurites")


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
