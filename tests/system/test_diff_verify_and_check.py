"""`diff`, `verify` and `check` pass nothing that is wrong, and an export is of one step alone."""

import shutil
import time

import pytest

import halosim
from harness import HALO, Scenario, halo, plugin_for_tests, run, wait_until

HERDS = Scenario(plugin_for_tests("herds"), steps=3)
TALLIES = plugin_for_tests("tallies")


def test_diff_reads_the_states_that_it_calls_the_same(tmp_path, run_dir):
    run(HERDS, run_dir, "--threads", 1)
    halo("archive", run_dir, "--out", tmp_path / "copy")
    same = halo("diff", run_dir, tmp_path / "copy")
    assert ("The same" in same.output, same.errors) == (True, "")
    for shard in (tmp_path / "copy").rglob("*.piece"):
        shard.write_bytes(bytes(shard.stat().st_size))
    assert "not intact" in halo("diff", run_dir, tmp_path / "copy", code=1).errors
    assert "not intact" in halo("diff", tmp_path / "copy", run_dir, code=1).errors


def test_diff_does_not_compare_one_grid_with_another(tmp_path, run_dir):
    run(HERDS, run_dir, "--threads", 1)
    run(Scenario(plugin_for_tests("herds_reordered"), steps=3), tmp_path / "other", "--threads", 1)
    assert "different orders" in halo("diff", run_dir, tmp_path / "other", code=2).errors


def test_verify_misses_the_last_nodes_copies_unless_the_run_has_shrunk(tmp_path, run_dir):
    run(HERDS, run_dir, "--nodes", 2, "--threads", 1)
    shutil.move(run_dir / "nodes" / "1", tmp_path / "away")
    assert "it has 1 of 2" in halo("verify", run_dir, code=1).errors
    shutil.move(tmp_path / "away", run_dir / "nodes" / "1")
    halo("resume", run_dir, "--nodes", 1, "--threads", 1)
    halo("verify", run_dir)


def test_check_finds_a_difference_that_is_only_in_an_observable():
    checked = halo("check", TALLIES, "--set=impure=true", "--steps=2", code=1)
    assert "differs from the reference in step 1" in checked.output


def test_infinity_is_not_reported_as_nothing():
    (state,) = halo("reference", *Scenario(TALLIES, 1).arguments(), "--json").events("state")
    assert [state["observables"][name] for name in ("highest", "lowest", "none")] == [
        ["inf"],
        ["-inf"],
        [None],
    ]


def test_an_observable_is_kept_apart_from_a_column_of_its_name(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    swept = halosim.sweep(TALLIES, seeds=[1], steps=2, dir=run_dir, progress=False)
    assert swept["deaths"].to_numpy().tolist() == [[0, 0]]
    assert swept["deaths_"].to_numpy().tolist() == [[200, 200]]
    assert swept["size"].to_numpy().tolist() == [[[200, 0], [200, 0]]]
    assert swept["size.1_"].to_numpy().tolist() == [[200, 200]]


def test_an_export_without_messages_leaves_none_of_an_earlier_one(tmp_path, run_dir):
    run(HERDS, run_dir, "--keep", 2, "--threads", 1)
    words = ["export", run_dir, "--format", "csv", "--out", tmp_path / "cells.csv"]
    halo(*words, "--step", 2)
    header, *messages = (tmp_path / "cells.messages.csv").read_text().splitlines()
    assert messages
    halo(*words, "--kinds", "Sheep")
    assert (tmp_path / "cells.messages.csv").read_text().splitlines() == [header]


@pytest.mark.parametrize(
    ("file_format", "leftover"),
    [("csv", "t.grids.csv"), ("vtkhdf", "t.lines.vtkhdf"), ("vtkhdf", "t.grid.oxygen.vtkhdf")],
)
def test_no_export_is_put_beside_a_part_of_another(tmp_path, run_dir, file_format, leftover):
    run(Scenario(TALLIES, 1), run_dir, "--threads", 1)
    (tmp_path / leftover).write_text("earlier")
    out = tmp_path / f"t.{file_format}"
    assert leftover in halo("export", run_dir, "--format", file_format, "--out", out, code=2).errors
    assert {path.name for path in tmp_path.iterdir()} == {run_dir.name, leftover}


@pytest.mark.parametrize("file_format", ["csv", "vtkhdf"])
def test_an_export_that_is_killed_among_its_files_leaves_no_mixture(tmp_path, run_dir, file_format):
    run(Scenario("clustering", 2, "scale=0.05"), run_dir, "--keep=1")
    out = tmp_path / "out" / f"t.{file_format}"
    words = ["export", run_dir, "--format", file_format, "--out", out]
    halo(*words, "--step=1")
    earlier = {path: path.read_bytes() for path in out.parent.iterdir()}
    calls = "rename,renameat,renameat2"
    killer = ("strace", "-fo", "/dev/null", f"--trace={calls}", f"--inject={calls}:signal=KILL:when=2")
    assert halo(*words, "--step=2", prefix=killer, code=None).code != 0
    replaced = {path.read_bytes() != then for path, then in earlier.items() if path.exists()}
    assert not out.exists() or len(replaced) == 1


def test_an_export_that_is_killed_while_it_writes_its_trees_leaves_nothing(tmp_path, run_dir):
    run(Scenario("network", 20), run_dir)
    killer = ("strace", "-fo", "/dev/null", "--trace=fsync", "--inject=fsync:signal=KILL:when=5")
    words = ["export", run_dir, "--format", "swc", "--out", tmp_path / "trees", "--threads=1"]
    assert halo(*words, prefix=killer, code=None).code != 0
    assert not list((tmp_path / "trees").iterdir())


def test_many_threads_write_trees_within_a_low_limit_on_open_files(tmp_path, run_dir):
    run(Scenario("network", 20), run_dir)
    slow_disk = ("strace", "-fo", "/dev/null", "--trace=fsync", "--inject=fsync:delay_enter=20000")
    words = ["export", run_dir, "--format", "swc", "--out", tmp_path / "trees", "--threads=64"]
    halo(*words, prefix=(*slow_disk, "prlimit", "--nofile=64"))
    assert [path.suffix for path in (tmp_path / "trees").iterdir()] == [".swc"] * 400


def test_recorded_rows_are_exported_as_the_same_bytes_on_any_layout_and_at_any_time(tmp_path):
    exports = []
    for name, options in {"a": ["--save-every=5"], "b": ["--save-every=7", "--block-agents=50"]}.items():
        run(Scenario("network", 20), tmp_path / name, "--frames=every=2", *options)
        second = int(time.time())
        wait_until(lambda second=second: int(time.time()) > second, "another second")
        files = {kind: tmp_path / f"{name}.{kind}" for kind in ("stream", "vtkhdf")}
        for kind, file in files.items():
            halo("export", tmp_path / name, "--table=frames", "--format", kind, "--out", file)
        exports.append({kind: file.read_bytes() for kind, file in files.items()})
    assert [kind for kind in exports[0] if exports[0][kind] != exports[1][kind]] == []


@pytest.mark.parametrize("call", ["fsync", "unlink,unlinkat", "rename,renameat,renameat2"])
def test_an_export_that_is_killed_among_its_trees_leaves_no_mixture(tmp_path, run_dir, call):
    run(Scenario("network", 20), run_dir, "--keep=19")
    words = ["export", run_dir, "--format", "swc", "--out", tmp_path / "trees", "--threads=1"]

    def headers():
        return [path.read_text().splitlines()[0] for path in (tmp_path / "trees").glob("*.swc")]

    halo(*words, "--step=19")
    trees = len(headers())
    killer = ("strace", "-fo", "/dev/null", f"--trace={call}", f"--inject={call}:signal=KILL:when=5")
    assert halo(*words, "--step=20", prefix=killer, code=None).code != 0
    assert len(set(headers())) == 1
    assert len(headers()) == trees or list((tmp_path / "trees").glob("*.partial"))
    halo(*words, "--step=20")
    assert [header.split()[-1] for header in headers()] == ["20"] * trees
    assert not list((tmp_path / "trees").glob("*.partial"))


def test_no_trees_are_put_among_those_of_another_export(tmp_path, run_dir):
    run(Scenario("network", 20), run_dir, "--threads", 1)
    words = ["export", run_dir, "--format", "swc", "--out", tmp_path / "trees"]
    halo(*words)
    halo(*words)
    stranger = tmp_path / "trees" / f"{'a' * 32}.swc"
    stranger.write_text("earlier")
    assert stranger.name in halo(*words, code=2).errors
