"""What 0.2.0 and later releases stored opens and goes on. Such a run holds its model's schema and sources.

A failure here means that a format has changed with no migration. Do not make the bundles anew to pass.
"""

import re
import shutil

import pytest

from harness import ROOT, halo
from release_bundles import DESCRIBED_RELEASES, LIBRARY_MODELS
from release_data import Stored, files_in, needs_x86, verified
from test_earlier_releases import further, resume

pytestmark = needs_x86
RESULTS = {"3a395005": 1, "03559665": 2, "97f20e0d": 3}


@pytest.fixture(params=DESCRIBED_RELEASES)
def stored(request, run_dir):
    stored = Stored(request.param, run_dir)
    shutil.rmtree(stored / "sources")
    return stored


def check_word_on_rules(stored, outcome):
    """The warning comes if the number of the results has risen since the release."""
    now = int(re.search(r"results_version = (\d+)", (ROOT / "src/model/description.hpp").read_text())[1])
    is_told = any("computes some models differently" in event["text"] for event in outcome.events("warning"))
    assert is_told == (RESULTS[stored.release.removesuffix("-archives")] != now)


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
    check_word_on_rules(stored, resumed)
    assert verified(halo("verify", stored / name, "--json"))[resumed.done["step"]] == resumed.done["digest"]


@pytest.mark.parametrize("name", ["archives/cortex", "archives/pond"])
def test_so_does_an_archive(stored, name):
    branch = halo(
        "run", "--from", stored / name, *further(stored, name), "--threads=1", "--dir", stored / "new"
    )
    assert branch.done["digest"] == stored.expected[name]["further"]
    check_word_on_rules(stored, branch)


@pytest.mark.parametrize("model", LIBRARY_MODELS)
@pytest.mark.parametrize("release", DESCRIBED_RELEASES)
def test_the_structs_of_the_libraries_still_fit(release, model, run_dir):
    stored, name = Stored(f"{release}-archives", run_dir), f"archives/{model}"
    stored.check_reading(name)
    check_word_on_rules(stored, halo("reference", "--from", stored / name, *further(stored, name)))


def test_a_model_in_python_goes_on_and_is_told_of_the_new_rules(run_dir):
    stored, name = Stored("97f20e0d-archives", run_dir), "archives/relay"
    shutil.rmtree(stored / "sources")
    stored.check_reading(name)
    check_word_on_rules(stored, halo("reference", "--from", stored / name, *further(stored, name)))
