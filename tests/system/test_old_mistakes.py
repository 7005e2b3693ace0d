"""A run that an earlier version began keeps its bits, and nobody takes them for right without a word."""

import csv
import platform
import subprocess

import pytest

from harness import halo
from known_bugs import expect, known_bug
from old_mistakes import BIRTH_STEP, BUNDLE, CHAMBER, LATER_STEP, SAVED_STEP
from small_model import write_model

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="the plug-ins are for x86-64")

# From those versions' `halo reference`, at LATER_STEP.
DIGESTS = {
    "numbered": "5ff87d00210844f58e5750c768f42c43",
    "first_chamber": "9caebab495e6c663ef4b835d4947b8b8",
    "second_chamber": "0e0074eb1d9b96cfb6feb9b85b588c78",
}


@pytest.fixture
def old(run_dir):
    subprocess.run(["tar", "--extract", "--no-same-owner", "-f", BUNDLE, "-C", run_dir.parent], check=True)
    return run_dir.parent


def warnings(outcome):
    return " ".join(event["text"] for event in outcome.events("warning"))


def resume(folder, steps, code=0):
    return halo("resume", folder, "--steps", steps, "--threads=1", "--json", code=code)


def exported(folder, table=""):
    outcome = halo("export", folder, "--format=csv", "--out", folder.with_suffix(".csv"))
    with folder.with_suffix(f"{table}.csv").open() as file:
        return list(csv.DictReader(file)), outcome.errors


@pytest.mark.parametrize("name", ["first_chamber", "second_chamber"])
def test_an_earlier_solver_keeps_its_bits_with_a_warning(old, name):
    branch = halo("reference", "--from", old / name, "--steps", LATER_STEP, "--json")
    for outcome in (branch, resume(old / name, LATER_STEP)):
        assert "keeps that version's solver" in warnings(outcome)
        assert outcome.done["digest"] == DIGESTS[name]


def test_a_branch_that_names_the_source_gets_the_present_solver_and_is_told_so(old):
    words = ["--from", old / "second_chamber", "--steps", SAVED_STEP + 1, "--dir", old / "new"]
    assert "the present solver" in halo("run", write_model(old, **CHAMBER), *words, "--threads=1").errors
    assert warnings(resume(old / "new", LATER_STEP)) == ""
    assert float(exported(old / "second_chamber", ".grids")[0][0]["value"]) > 0.9
    assert float(exported(old / "new", ".grids")[0][0]["value"]) == 0


def ids_of(folder):
    return [row["id"] for row in exported(folder)[0]]


def archived(old, name):
    """An archive does not hold the run's first state, and so cannot tell where that came from."""
    halo("archive", old / name, "--out", old / "archive")
    return old / "archive"


def test_an_import_of_made_ids_with_no_salt_does_not_go_on(old):
    assert "Go on with --from" in resume(old / "imported", BIRTH_STEP - 1, code=2).errors
    assert resume(old / "imported", SAVED_STEP).done["step"] == SAVED_STEP


def test_a_run_that_starts_from_it_is_salted_and_says_so(old):
    words = ["--from", old / "imported", "--steps", LATER_STEP, "--json"]
    outcome = halo("run", *words, "--threads=1", "--dir", old / "new")
    assert "other random numbers" in warnings(outcome)
    assert len(set(ids_of(old / "new"))) == 800


@pytest.mark.parametrize("start", ["--from", "--import"])
def test_a_run_of_unknown_origin_warns_and_fails_once_an_id_comes_twice(old, start):
    origin, new = ["--json", "--from", archived(old, "imported")], old / "new"
    if start == "--import":
        exported(old / "imported")
        origin[1:] = [old / "imported" / "model.so", "--seed=1", "--from-step", SAVED_STEP]
        origin += ["--import", old / "imported.csv"]
    first = halo("run", *origin, "--steps", SAVED_STEP, "--threads=1", "--dir", new)
    assert "ids can come twice" in warnings(first)
    assert "ids can come twice" in warnings(resume(new, BIRTH_STEP - 1))
    failed = resume(new, LATER_STEP, code=1)
    assert "have the id" in failed.errors
    assert failed.events("done") == []
    assert "have the id" in halo("watch", new, code=1).errors
    assert "have the id" in resume(new, LATER_STEP + 1, code=2).errors
    assert "have the id" in halo("reference", *origin, "--steps", LATER_STEP, code=1).errors


@known_bug("W2")
def test_it_fails_too_if_one_of_the_two_has_died_by_the_last_step(old):
    words = ["reference", "--from", archived(old, "outlived"), "--json", "--steps"]
    assert "have the id" in halo(*words, BIRTH_STEP + 1, code=1).errors
    outcome = halo(*words, LATER_STEP, code=None)
    assert "ids can come twice" in warnings(outcome)
    expect(outcome.code != 0, f"ids were there twice in step {BIRTH_STEP + 1}, and the run is done")


def test_a_branch_with_another_seed_repeats_no_id(old):
    words = ["--from", old / "imported", "--seed=2", "--steps", LATER_STEP, "--dir", old / "new", "--json"]
    assert warnings(halo("run", *words, "--threads=1")) == ""
    assert len(set(ids_of(old / "new"))) == 800


def test_an_import_of_plain_numbers_needs_no_salt(old):
    branch = halo("reference", "--from", old / "numbered", "--steps", LATER_STEP, "--json")
    for outcome in (branch, resume(old / "numbered", LATER_STEP)):
        assert "twice" not in warnings(outcome)
        assert outcome.done["digest"] == DIGESTS["numbered"]


def test_a_save_with_bit_fields_is_read_without_them_and_does_not_go_on(old):
    folder = old / "bit_fields"
    halo("verify", folder)
    halo("archive", folder, "--out", old / "archive")
    for source in (folder, old / "archive"):
        rows, said = exported(source)
        assert [row["age"] for row in rows] == [str(SAVED_STEP)] * 200
        assert "phase" not in rows[0]
        assert "'phase' of Cell, 'type' of Cell are left out" in said
    assert "bit-fields" in halo("diff", folder, old / "archive", code=1).errors
    assert "bit-fields" in resume(folder, LATER_STEP, code=2).errors
    assert "bit-field" in halo("reference", "--from", folder, "--steps", LATER_STEP, code=2).errors

    fields = "int32_t age = 0; uint8_t phase = 0, type = 0; HALO_PRIVATE(age, phase, type)"
    words = ["--seed=1", "--import", folder.with_suffix(".csv"), "--steps=1", "--json"]
    assert halo("reference", write_model(old, fields=fields), *words).done["agents"] == 200
