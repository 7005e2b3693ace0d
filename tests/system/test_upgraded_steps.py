"""An upgrade keeps what made a run's earlier steps, and never passes off its own arithmetic as theirs."""

import itertools
import json
import re
import shutil
from collections.abc import Callable
from pathlib import Path

import pytest

from cluster import Cluster
from harness import BUILD, Process, halo
from release_bundles import RELEASES
from release_data import NO_OPTIONS, Stored, needs_x86, verified
from test_migrate import lasting_files
from test_stored_models import EARLIER, MODEL, VERSION, earlier, write  # noqa: F401

SAME = "self->value += 1;"
CHANGED = "\n#ifdef HALO_OLD_ARITHMETIC\nself->value += 2;\n#else\nself->value += 1;\n#endif\n"


@pytest.fixture(scope="module")
def old_program(earlier: Path, tmp_path_factory: pytest.TempPathFactory) -> Path:  # noqa: F811
    """Another release, with whose headers the rule CHANGED gives other bits."""
    root = tmp_path_factory.mktemp("old")
    shutil.copytree(BUILD / "include", root / "include")
    with (root / "include/halo/halo.hpp").open("a") as header:
        header.write("#define HALO_OLD_ARITHMETIC\n")
    (root / "bin").mkdir()
    for part in ("lib", "share", "bin/etcd"):
        (root / part).symlink_to(BUILD / part)
    (root / "bin/halo").hardlink_to(earlier)
    return root / "bin/halo"


def old_run(program: Path, folder: Path, rule: str, *words: str) -> Path:
    source = write(folder / "dish.cpp", MODEL % ("", "", rule))
    command = ["run", source, "--seed=1", "--steps=10", "--threads=1", "--dir", folder / "run", *words]
    halo(*command, program=program)
    return folder / "run"


def frames(run: Path) -> str:
    halo("export", run, "--table=frames", "--format=csv", "--out", run.with_suffix(".csv"))
    return run.with_suffix(".csv").read_text()


def lose(run: Path, pattern: str) -> None:
    files = list(run.glob(f"nodes/*/vault/*/{pattern}"))
    assert files
    for file in files:
        file.unlink()


def test_a_run_tells_which_release_made_each_step_and_keeps_the_last_old_one(
    old_program: Path, tmp_path: Path
) -> None:
    run = old_run(old_program, tmp_path, CHANGED, "--save-every=2")
    halo("resume", run, "--steps=20", "--threads=1")
    definition = json.loads(halo("status", run, "--json").output)["runs"][0]["definition"]
    assert definition["engine_version"] == EARLIER
    assert [(int(one["first_step"]), one["release"]) for one in definition["upgrades"]] == [(11, VERSION)]
    assert list(verified(halo("verify", run, "--json"))) == [10, 20]
    halo("verify", run, "--sample")
    assert f"is of halo {EARLIER}" in halo("verify", run, "--sample", "--step=10", code=1).errors
    again = ["run", tmp_path / "dish.cpp", "--seed=1", "--steps=20", "--dir", run, "--reuse"]
    assert "another version of halo" in halo(*again, code=2).errors


@pytest.mark.parametrize("rule", [SAME, CHANGED], ids=["same", "changed"])
def test_lost_rows_are_recomputed_only_if_this_release_gives_the_old_bits(
    old_program: Path, tmp_path: Path, rule: str
) -> None:
    run = old_run(old_program, tmp_path, rule, "--frames=every=5")
    before = frames(run)
    lose(run, "r*")
    resumed = halo("resume", run, "--threads=1", code=int(rule == CHANGED))
    if rule == SAME:
        assert frames(run) == before
    else:
        assert f"the results of halo {EARLIER}" in resumed.errors
        halo("verify", run, code=1)


@pytest.mark.parametrize("on_cluster", [False, True], ids=["folder", "cluster"])
def test_a_run_whose_old_history_is_lost_for_good_can_still_be_archived(
    old_program: Path, make_cluster: Callable[[int], Cluster], tmp_path: Path, on_cluster: bool
) -> None:
    source = write(tmp_path / "dish.cpp", MODEL % ("", "", CHANGED))
    scenario = [source, "--seed=1", "--steps=20000", "--save-every=4000"]
    if on_cluster:
        cluster = make_cluster(2)
        for node in cluster.nodes:
            node.start(program=old_program)
        words = ["--watch", f"--cluster={cluster.file}"]
        halo("submit", *scenario, *words, program=old_program, prefix=cluster.network.client_prefix)
        for node in cluster.nodes:
            node.kill()
        for node in cluster.nodes:
            node.start()
        last = cluster.ask("resume", "--steps=20010", "--watch", "--json").done
    else:
        halo("run", *scenario, "--threads=1", "--dir", tmp_path / "run", program=old_program)
        last = halo("resume", tmp_path / "run", "--steps=20010", "--threads=1", "--json").done
    segments = [file for file in tmp_path.rglob("*.blob") if not file.name.startswith("0-0-")]
    first = min(segments, key=lambda file: int(file.name.split("-")[0]))
    for copy in list(tmp_path.rglob(first.name)):
        copy.unlink()

    archive = tmp_path / "archive"
    order = ["archive", "--out", archive]
    with cluster.command(*order) if on_cluster else Process(*order, tmp_path / "run") as archiver:
        told = re.search(r"is archived, but without .* up to step (\d+)", archiver.finish(code=1).errors)
    assert told
    assert verified(halo("verify", archive, "--json"))[20010] == last["digest"]
    exported = halo("export", archive, "--format=observables", "--out", tmp_path / "rows.csv")
    assert f"up to step {told[1]} have been lost" in exported.errors
    steps = re.findall(r"^(\d+),", (tmp_path / "rows.csv").read_text(), re.MULTILINE)
    assert list(map(int, steps)) == list(range(int(told[1]) + 1, 20011))
    went_on = halo("run", "--from", archive, "--steps=20011", "--threads=1", "--dir", tmp_path / "next")
    assert f"without the observables up to step {told[1]}" in went_on.errors


@needs_x86
@pytest.mark.parametrize("name", ["runs/pond", "runs/killed"])
@pytest.mark.parametrize("release", ["02fc94b", "ae355da"])
def test_a_folder_that_was_away_does_not_put_the_old_plugin_back(
    release: str, name: str, tmp_path: Path
) -> None:
    stored = Stored(release, tmp_path)
    run = stored / name
    shutil.copytree(run / "nodes/0", stored / "away")
    if not (run / "nodes/1").exists():
        shutil.copytree(run / "nodes/0", run / "nodes/1")
    halo("migrate", run, stored / "sources/pond.cpp" if name == "runs/pond" else "cortex", env=NO_OPTIONS)
    built = (run / "model.so").read_bytes()
    shutil.rmtree(run / "nodes/0")
    (stored / "away").rename(run / "nodes/0")
    halo("migrate", run)
    assert (run / "model.so").read_bytes() == built


@needs_x86
def test_a_late_salt_leaves_the_saved_steps_as_they_were_computed(tmp_path: Path) -> None:
    stored = Stored("1c83617", tmp_path)
    run, source = stored / "runs/before_births", stored / "sources/dividing.cpp"
    twins = halo(
        "resume", stored / "runs/after_births", "--model", source, "--steps=12", code=2, env=NO_OPTIONS
    )
    assert "two agents of step 6 had the id" in twins.errors
    for unsalted in (run, stored / "runs/after_births"):
        halo("verify", unsalted, "--sample", "--model", source)
    halo("resume", run, "--model", source, "--steps=12", "--threads=1", env=NO_OPTIONS)
    definition = json.loads(halo("status", run, "--json").output)["runs"][0]["definition"]
    assert int(definition["first_salted_step"]) == 4
    halo("verify", run, "--sample")
    halo("verify", run, "--sample", "--from=0")


@needs_x86
def test_a_damaged_import_decides_no_salt(tmp_path: Path) -> None:
    stored = Stored("1c83617", tmp_path)
    run, source = stored / "runs/numbered", stored / "sources/dividing.cpp"
    files = {file: file.read_bytes() for file in run.glob("nodes/*/vault/*/0-*.piece")}
    lose(run, "0-*.piece")
    halo("migrate", run, source, env=NO_OPTIONS)
    for words in (["resume", run], ["reference", "--from", run]):
        assert "first state cannot be read" in halo(*words, "--steps=16", code=2).errors
    for file, content in files.items():
        file.write_bytes(content)
    resumed = halo("resume", run, "--steps=16", "--threads=1", "--json")
    assert resumed.done["digest"] == stored.expected["runs/numbered"]["further"]


@needs_x86
def test_a_model_that_gives_other_steps_goes_on_only_once_its_options_are_stated(tmp_path: Path) -> None:
    """The archive has no checksums, so the edit stands for a -D that has left no trace."""
    stored = Stored("ae355da", tmp_path)
    header = stored / "sources/pond_agents.hpp"
    header.write_text(header.read_text().replace("0.8F", "0.9F"))
    words = ["migrate", stored / "archives/pond", stored / "sources/pond.cpp"]
    assert "no record of its compiler's options" in halo(*words, code=2).errors
    assert "differs" in halo("verify", words[1], "--sample", "--model", words[2], code=1).errors
    halo(*words, env=NO_OPTIONS)


@needs_x86
@pytest.mark.parametrize("release", ["1c83617", "ae355da"])
def test_an_old_export_is_not_imported_with_the_grids_of_another_step(release: str, tmp_path: Path) -> None:
    stored = Stored(release, tmp_path)
    shutil.copy(stored / "exports/runs/long/state.grids.csv", stored / "exports/runs/pond")
    words = [
        "reference",
        stored / "sources/pond.cpp",
        "--seed=3",
        "--steps=1",
        "--import",
        stored / "exports/runs/pond/state.csv",
    ]
    assert "of the same step" in halo(*words, code=2).errors
    halo(*words, "--as-is")


@needs_x86
@pytest.mark.parametrize("release", [*RELEASES, "3a395005"])
def test_an_upgrade_may_be_killed_at_any_write(release: str, tmp_path: Path) -> None:
    stored, renames = Stored(release, tmp_path), "rename,renameat,renameat2"
    for name in ("runs/cortex", "archives/cortex"):
        clean, work = shutil.copytree(stored / name, stored / "clean"), stored / "work"
        halo("migrate", clean, "cortex")
        for call in itertools.count(1):
            shutil.copytree(stored / name, work)
            strace = [
                "strace",
                "-f",
                "-o",
                stored / "trace",
                f"--trace={renames}",
                f"--inject={renames}:signal=KILL:when={call}",
            ]
            halo("migrate", work, "cortex", prefix=strace, code=None, env={"ASAN_OPTIONS": "detect_leaks=0"})
            assert verified(halo("verify", work, "--json")) == stored.held(name)
            halo("migrate", work, "cortex")
            assert lasting_files(work) == lasting_files(clean)
            shutil.rmtree(work)
            # The last line is the command's own. It ends its compilers' group with SIGKILL in any case.
            if (stored / "trace").read_text().endswith("+++ exited with 0 +++\n"):
                break
        assert call > 2
        shutil.rmtree(clean)


def test_the_other_compiler_needs_the_users_word(old_program: Path, tmp_path: Path) -> None:
    run = old_run(old_program, tmp_path, SAME)
    words, clang = ["resume", run, "--steps=12", "--threads=1"], {"HALO_CXX": "clang++"}
    assert "--other-compiler" in halo(*words, env=clang, code=2).errors
    halo(*words, "--other-compiler", env=clang)
