"""What 0.2.0 stored opens and goes on. From that release on, a run holds its model's schema and sources.

A failure here means that a format has changed with no migration. Do not make the bundles anew to pass.
"""

import shutil

import pytest

from harness import halo
from release_bundles import LIBRARY_MODELS
from release_data import Stored, files_in, needs_x86, verified
from test_earlier_releases import further, resume

pytestmark = needs_x86


@pytest.fixture
def stored(run_dir):
    stored = Stored("3a395005", run_dir)
    shutil.rmtree(stored / "sources")
    return stored


def says_that_rules_differ(outcome):
    return any("computes some models differently" in event["text"] for event in outcome.events("warning"))


def test_all_is_read_unchanged_and_after_a_migration(stored):
    before = files_in(stored / "runs"), files_in(stored / "archives")
    for name in stored.names:
        stored.check_reading(name)
    assert (files_in(stored / "runs"), files_in(stored / "archives")) == before
    for parent in ("runs", "archives"):
        halo("migrate", stored / parent)
    for name in stored.names:
        stored.check_reading(name)


@pytest.mark.parametrize("name", ["cortex", "killed", "pond", "stopped", "long", "after_births"])
def test_a_run_goes_on_in_its_folder_and_is_told_of_the_new_rules(stored, name):
    name = f"runs/{name}"
    resumed = resume(stored, name)
    assert resumed.done["digest"] == stored.expected[name]["further"]
    assert says_that_rules_differ(resumed)
    assert verified(halo("verify", stored / name, "--json"))[resumed.done["step"]] == resumed.done["digest"]


@pytest.mark.parametrize("name", ["archives/cortex", "archives/pond"])
def test_so_does_an_archive(stored, name):
    branch = halo(
        "run", "--from", stored / name, *further(stored, name), "--threads=1", "--dir", stored / "new"
    )
    assert branch.done["digest"] == stored.expected[name]["further"]
    assert says_that_rules_differ(branch)


@pytest.mark.parametrize("model", LIBRARY_MODELS)
def test_the_structs_of_the_libraries_still_fit(model, run_dir):
    stored, name = Stored("3a395005-archives", run_dir), f"archives/{model}"
    stored.check_reading(name)
    assert says_that_rules_differ(halo("reference", "--from", stored / name, *further(stored, name)))
