"""The runs and archives of every release open, verify, export and go on, and no old plug-in is stepped.

A failure here means that a format has changed with no migration. Do not make the bundles anew to pass.
"""

import csv
import shutil
import subprocess

import pytest

from harness import BOUND_BY_MODES, halo
from release_bundles import FURTHER_STEPS, LIBRARY_MODELS, RELEASES
from release_data import NO_OPTIONS, Stored, files_in, needs_x86, table, verified

pytestmark = needs_x86
UNSALTED = ["02fc94b", "1c83617"]


@pytest.fixture(params=RELEASES)
def stored(request, run_dir):
    return Stored(request.param, run_dir)


def only(*releases):
    return pytest.mark.parametrize("stored", releases, indirect=True)


def further(stored, name):
    return ["--steps", max(stored.held(name)) + FURTHER_STEPS, "--json"]


def resume(stored, name, *words, code=0, env=None):
    return halo("resume", stored / name, *further(stored, name), "--threads=1", *words, code=code, env=env)


def rows_of(run, *words, table=""):
    halo("export", run, "--out", run.with_suffix(".csv"), *words or ["--format=csv"])
    with run.with_suffix(f"{table}.csv").open() as file:
        return list(csv.DictReader(file))


def test_all_is_read_where_it_cannot_be_written(stored):
    subprocess.run(["chmod", "-R", "a-w", stored / "runs", stored / "archives"], check=True)
    before = files_in(stored / "runs"), files_in(stored / "archives")
    try:
        for name in stored.names:

            def ask(command, *words, name=name):
                return halo(command, stored / name, *words, prefix=BOUND_BY_MODES)

            stored.check_reading(name, ask)
        assert "pond" in halo("status", stored / "runs/pond", prefix=BOUND_BY_MODES).output
        assert halo("watch", stored / "runs/long", "--json", prefix=BOUND_BY_MODES).done["step"] == 1500
        halo("diff", stored / "runs/pond", stored / "archives/pond", prefix=BOUND_BY_MODES)
        halo("migrate", stored / "archives/pond", prefix=BOUND_BY_MODES, code=1)
    finally:
        subprocess.run(["chmod", "-R", "u+w", stored.folder], check=True)
    assert (files_in(stored / "runs"), files_in(stored / "archives")) == before


def test_a_migration_rewrites_no_shard_and_a_second_changes_nothing(stored):
    for parent in ("runs", "archives"):
        before = files_in(stored / parent)
        halo("migrate", stored / parent)
        after = files_in(stored / parent)
        assert all(after[path] == content for path, content in before.items() if "vault" in path.parts)
        assert "migrated" not in halo("migrate", stored / parent).output
        assert files_in(stored / parent) == after
    for name in stored.names:
        stored.check_reading(name)


def test_what_is_migrated_or_archived_anew_is_read_without_loading_its_plugin(stored):
    def loads_code(run):
        return "/fd/" in halo("verify", run, env={"LD_DEBUG": "files"}).errors

    assert loads_code(stored / "archives/pond")
    halo("archive", stored / "archives/pond", "--out", stored / "copy")
    halo("migrate", stored / "archives/pond")
    halo("migrate", stored / "runs/pond")
    assert not any(loads_code(stored / name) for name in ("copy", "archives/pond", "runs/pond"))


def test_a_shipped_model_is_built_again_and_goes_on(stored):
    resumed = resume(stored, "runs/cortex", "--nodes=3")
    assert resumed.done["digest"] == stored.expected["runs/cortex"]["further"]
    assert "built again" in resumed.errors and resumed.events("recovery") == []
    assert stored.held("runs/cortex")[50] == verified(halo("verify", stored / "runs/cortex", "--json"))[50]
    name = "archives/cortex"
    branch = halo(
        "run", "--from", stored / name, *further(stored, name), "--threads=1", "--dir", stored / "new"
    )
    assert branch.done["digest"] == stored.expected[name]["further"]


@only("ae355da-archives")
@pytest.mark.parametrize("model", LIBRARY_MODELS)
def test_the_structs_of_the_libraries_still_fit(stored, model):
    name = f"archives/{model}"
    stored.check_reading(name)
    branch = halo("reference", "--from", stored / name, *further(stored, name))
    if model != "network":  # whose paths ae355da measured wrongly
        assert branch.done["digest"] == stored.expected[name]["further"]


@only("ae355da-archives")
@pytest.mark.parametrize("added", ["", "static_assert(__clang__);\n"], ids=["as it was", "only for clang"])
def test_a_model_that_clang_has_built_keeps_the_order_of_its_draws(stored, added):
    """g++ has that order by now, so the digest alone does not tell which compiler is taken."""
    name, source = "archives/two_draws", stored / "sources/two_draws.cpp"
    source.write_text(source.read_text() + added)
    words = ["--from", stored / name, *further(stored, name)]
    assert halo("reference", source, *words, code=2).errors.rstrip().endswith("none: HALO_CXX=clang++")
    clang = {"HALO_CXX": "clang++"}
    assert halo("reference", source, *words, env=clang).done["digest"] == stored.expected[name]["further"]
    halo("migrate", stored / name, source, env=clang)
    assert halo("reference", *words).done["digest"] == stored.expected[name]["further"]


@only("ae355da-archives")
def test_a_source_with_another_default_is_refused_though_the_run_has_no_checksums(stored):
    source = stored / "sources/two_draws.cpp"
    source.write_text(source.read_text().replace("pace = 0.1", "pace = 0.2"))
    assert "pace is 0.2, and was 0.1" in halo("migrate", stored / "archives/two_draws", source, code=2).errors


@only("ae355da-archives")
def test_the_options_are_asked_for_though_nothing_hints_at_any(stored):
    """One that matters only in a later step leaves no trace. Another word is no answer."""
    name, source = "archives/two_draws", stored / "sources/two_draws.cpp"
    before = files_in(stored / name)
    words = ["reference", source, "--from", stored / name, *further(stored, name)]
    for command in (
        words,
        [*words, "--from-here"],
        [*words, "--other-compiler"],
        ["migrate", stored / name, source],
    ):
        assert "no record of its compiler's options" in halo(*command, code=2).errors
    assert files_in(stored / name) == before
    halo("verify", stored / name, "--sample", "--model", source)
    stated = halo(*words, env={"HALO_CXX": "clang++ -DRATE=2 -UTREATED"})
    assert stated.done["digest"] == stored.expected[name]["further"]


@pytest.mark.sample
def test_a_run_that_was_killed_goes_on_in_its_folder(stored):
    assert resume(stored, "runs/killed").done["digest"] == stored.expected["runs/killed"]["further"]


@pytest.mark.parametrize("node", ["0", "1"])
@only("02fc94b", "ae355da")
def test_a_node_folder_that_was_away_may_return_after_the_migration(stored, node):
    run = stored / "runs/cortex"
    (run / "nodes" / node).rename(stored / "away")
    halo("migrate", run)
    (stored / "away").rename(run / "nodes" / node)
    stored.check_reading("runs/cortex", lambda command, *words: halo(command, run, *words, code=None))
    assert resume(stored, "runs/cortex").done["digest"] == stored.expected["runs/cortex"]["further"]
    assert "up to date" in halo("migrate", run).output


def test_a_users_model_goes_on_once_its_source_is_named(stored):
    source, before = stored / "sources/pond.cpp", files_in(stored / "runs/stopped")
    assert "--model" in resume(stored, "runs/stopped", code=2).errors
    assert "HALO_CXX=g++" in resume(stored, "runs/stopped", "--model", source, code=2).errors
    assert files_in(stored / "runs/stopped") == before, "its own release could no longer go on with it"
    resumed = resume(stored, "runs/stopped", "--model", source, env=NO_OPTIONS)
    assert resumed.done["digest"] == stored.expected["runs/stopped"]["further"]

    halo("migrate", stored / "runs/pond", source, env=NO_OPTIONS)
    halo("migrate", stored / "archives/pond", source, env=NO_OPTIONS)
    shutil.rmtree(stored / "sources")
    assert resume(stored, "runs/pond").done["digest"] == stored.expected["runs/pond"]["further"]
    branch = halo("reference", "--from", stored / "archives/pond", *further(stored, "archives/pond"))
    assert branch.done["digest"] == stored.expected["archives/pond"]["further"]


def test_another_model_is_refused_and_nothing_is_changed(stored):
    before = files_in(stored / "runs/pond"), files_in(stored / "archives/pond")
    halo("migrate", stored / "archives/pond", "epidemic", code=2)
    if stored.release != "02fc94b":  # which kept no checksums
        header = stored / "sources/pond_agents.hpp"
        header.write_text(header.read_text().replace("0.8F", "0.9F"))
        refused = halo("migrate", stored / "runs/pond", stored / "sources/pond.cpp", code=2)
        assert "pond_agents.hpp differs" in refused.errors
    assert (files_in(stored / "runs/pond"), files_in(stored / "archives/pond")) == before


def test_a_bare_plugin_of_a_release_is_never_stepped(stored):
    words = [stored / "runs/pond/model.so", "--seed=1", "--steps=1"]
    assert "another version" in halo("run", *words, "--dir", stored / "new", code=2).errors
    assert "another version" in halo("reference", *words, code=2).errors


@only("1c83617")
def test_a_run_leaves_behind_the_mistakes_of_its_solver_and_its_vectoriser(stored):
    run = stored / "runs/chamber"
    assert float(rows_of(run, table=".grids")[0]["value"]) > 0.9
    words = ("runs/chamber", "--model", stored / "sources/chamber.cpp")
    assert "no record of its compiler's options" in resume(stored, *words, code=2).errors
    resumed = resume(stored, *words, env=NO_OPTIONS)
    assert any("may differ" in event["text"] for event in resumed.events("warning"))
    assert float(rows_of(run, table=".grids")[0]["value"]) == 0
    wrong = [int(row["wrong"]) for row in rows_of(run, "--format=observables")]
    assert min(wrong[:6]) > 0 and wrong[6:] == [0] * FURTHER_STEPS


@only("ae355da")
def test_substances_readings_and_triggers_go_on_with_the_same_bits(stored):
    resumed = resume(stored, "runs/chamber", "--model", stored / "sources/chamber.cpp", env=NO_OPTIONS)
    assert resumed.done["digest"] == stored.expected["runs/chamber"]["further"]


def test_an_import_that_can_repeat_no_id_keeps_its_random_numbers(stored):
    for name in ["runs/numbered"] + ["runs/before_births"] * (stored.release not in UNSALTED):
        resumed = resume(stored, name, "--model", stored / "sources/dividing.cpp", env=NO_OPTIONS)
        assert resumed.done["digest"] == stored.expected[name]["further"]
        assert "salt" not in resumed.errors


@only(*UNSALTED)
def test_an_import_with_no_salt_gets_one_and_repeats_no_id(stored):
    source, run = stored / "sources/dividing.cpp", stored / "runs/before_births"
    for origin in (stored / "archives/before_births", run):
        words = [
            "--from",
            origin,
            "--steps=6",
            "--threads=1",
            "--dir",
            stored / "new",
            "--overwrite",
            "--json",
        ]
        if origin != run:  # An archive lacks the first state from which its steps could be searched.
            assert "give --as-is" in halo("run", source, *words, env=NO_OPTIONS, code=2).errors
            words.append("--as-is")
        branch = halo("run", source, *words, env=NO_OPTIONS)
        assert "other random numbers" in branch.errors
        assert len({row["id"] for row in rows_of(stored / "new")}) == 40
    resumed = halo("resume", run, "--model", source, "--steps=6", "--threads=1", "--json", env=NO_OPTIONS)
    assert resumed.done["digest"] == branch.done["digest"]
    assert "the steps between may have had" in halo("verify", run).errors


@only(*UNSALTED)
def test_a_run_with_an_id_twice_is_read_with_that_word_and_does_not_go_on(stored):
    source, run = stored / "sources/dividing.cpp", stored / "runs/at_births"
    for _ in ("as it was stored", "once migrated"):
        assert "have the id" in halo("export", run, "--format=csv", "--out", stored / "twins.csv").errors
        assert "Run it again" in resume(stored, "runs/at_births", "--model", source, code=2).errors
        assert "Run it again" in halo("reference", source, "--from", run, "--steps=9", code=2).errors
        assert "have the id" in halo("migrate", run).errors
    assert "the steps between may have had" in halo("migrate", stored / "runs/after_births").errors


@only(*UNSALTED)
def test_a_twin_that_has_died_is_found_or_asked_about_also_after_a_migration(stored):
    """Step 6 had an id twice, and the run holds only its first step and step 8."""
    source, run, archive = stored / "sources/dividing.cpp", stored / "runs/after_births", stored / "archive"
    halo("archive", run, "--out", archive)
    for place in (run, archive):
        halo("migrate", place, source, env=NO_OPTIONS)
    assert "give --as-is" in halo("reference", "--from", archive, "--steps=12", code=2).errors
    halo("reference", "--from", archive, "--steps=12", "--as-is")
    for words in (["resume", run], ["reference", "--from", run]):
        assert "two agents of step 6 had the id" in halo(*words, "--steps=12", "--as-is", code=2).errors


@only("1c83617")
def test_a_folder_whose_steps_cannot_be_searched_needs_the_word_once(stored):
    run = stored / "runs/before_births"
    halo("migrate", run, stored / "sources/dividing.cpp", env=NO_OPTIONS)
    for shard in run.glob("nodes/*/vault/*/0-*.piece"):
        shard.unlink()
    words = ["resume", run, "--threads=1"]
    assert "give --as-is" in halo(*words, "--steps=5", code=2).errors
    halo(*words, "--steps=5", "--as-is", code=None)
    halo("reference", "--from", run, "--from-step=5", "--steps=6")


@only("1c83617")
def test_a_run_with_bit_fields_is_read_without_them_and_does_not_go_on(stored):
    run = stored / "runs/bit_fields"
    halo("verify", run)
    halo("archive", run, "--out", stored / "copy")
    for source in (run, stored / "copy"):
        said = halo("export", source, "--format=csv", "--out", stored / "cells.csv").errors
        assert "'phase' of Cell, 'type' of Cell are left out" in said
        assert table(stored / "cells.csv", ["age"])[1] == [["3"]] * 10
        assert "phase" not in table(stored / "cells.csv")[0]
    assert "bit-fields" in halo("diff", run, stored / "copy", code=1).errors
    assert "bit-fields" in halo("resume", run, "--steps=8", code=2).errors
    assert "bit-fields" in halo("reference", "--from", run, "--steps=8", code=2).errors

    source = stored / "sources/bit_fields.cpp"
    source.write_text(source.read_text().replace(" : 3", "").replace(" : 5", ""))
    words = ["--seed=1", "--import", stored / "cells.csv", "--steps=1", "--json"]
    assert halo("reference", source, *words).done["agents"] == 10


def test_a_run_that_its_nodes_never_accepted_starts(stored):
    shutil.rmtree(stored / "runs/cortex/nodes")
    resumed = halo("resume", stored / "runs/cortex", "--threads=1", "--json")
    assert resumed.done["digest"] == stored.held("runs/cortex")[100]


def test_a_shipped_model_is_known_by_its_build_and_not_by_its_name_or_its_bytes(stored):
    """The packager edits a plug-in, and users name their own models after shipped ones."""
    for name in ("cortex", "pond"):
        shutil.rmtree(stored / "runs" / name / "nodes")
    subprocess.run(["objcopy", "--strip-all", stored / "runs/cortex/model.so"], check=True)
    halo("resume", stored / "runs/cortex", "--steps=1", "--threads=1")
    definition = stored / "runs/pond/run.json"
    definition.write_text(definition.read_text().replace('"pond"', '"epidemic"'))
    assert "give --model" in halo("resume", stored / "runs/pond", code=2).errors


def test_a_new_run_may_overwrite_an_old_one(stored):
    words = ["run", "epidemic", "--seed=1", "--steps=1", "--threads=1", "--dir", stored / "runs/pond"]
    before = files_in(stored / "runs/pond")
    assert "already holds a run" in halo(*words, code=2).errors
    assert files_in(stored / "runs/pond") == before
    halo(*words, "--overwrite")
    assert list(verified(halo("verify", stored / "runs/pond", "--json"))) == [1]
