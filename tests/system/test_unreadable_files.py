"""What cannot be read is not absent: no command goes on as if it were, and none deletes it."""

import os
import shutil

import pytest

from harness import BOUND_BY_MODES, Scenario, halo, run

SMALL = Scenario("epidemic", 10, "scale=0.1")


def contents(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def refusals(folder, **options):
    """What the commands say that would otherwise start the run anew."""
    return [
        run(SMALL, folder, "--reuse", code=2, **options).errors,
        halo("resume", folder, "--threads=1", code=2, **options).errors,
    ]


@pytest.mark.parametrize(
    "name", ["nodes", "nodes/0", "nodes/0/keeper", "nodes/0/keeper/state", "nodes/0/entries", "run.json"]
)
def test_a_run_whose_metadata_may_not_be_read_is_left_alone(run_dir, name):
    run(SMALL, run_dir)
    before, mode = contents(run_dir), (run_dir / name).stat().st_mode
    (run_dir / name).chmod(0)
    for errors in refusals(run_dir, prefix=BOUND_BY_MODES):
        assert "Permission denied" in errors
    (run_dir / name).chmod(mode)
    assert contents(run_dir) == before


def test_a_run_whose_nodes_are_on_a_disk_that_is_not_there_is_left_alone(run_dir, tmp_path):
    run(SMALL, run_dir)
    (run_dir / "nodes").rename(tmp_path / "unmounted")
    (run_dir / "nodes").symlink_to(tmp_path / "scratch")
    for errors in refusals(run_dir):
        assert "leads nowhere" in errors
    (tmp_path / "unmounted").rename(tmp_path / "scratch")
    halo("verify", run_dir)


def test_saved_steps_that_no_metadata_lists_go_only_with_overwrite(run_dir):
    run(SMALL, run_dir)
    for name in ("keeper", "entries"):
        shutil.rmtree(run_dir / "nodes/0" / name)
    before = contents(run_dir)
    for errors in refusals(run_dir):
        assert "no metadata" in errors
    assert contents(run_dir) == before
    run(SMALL, run_dir, "--overwrite")


def test_a_node_is_not_dropped_while_its_copies_cannot_be_listed(run_dir):
    run(SMALL, run_dir, "--nodes=3")
    checkpoint_store = run_dir / "nodes/2/vault"
    before = contents(checkpoint_store)
    checkpoint_store.chmod(0)
    refused = halo("resume", run_dir, "--nodes=1", "--threads=1", code=2, prefix=BOUND_BY_MODES)
    assert "Permission denied" in refused.errors
    checkpoint_store.chmod(0o700)
    assert contents(checkpoint_store) == before
    halo("resume", run_dir, "--nodes=1", "--threads=1")
    halo("verify", run_dir)


def test_a_copy_that_may_not_be_read_is_not_reported_as_missing(run_dir):
    run(SMALL, run_dir)
    for shard in run_dir.rglob("*.piece"):
        shard.chmod(0)
    outcome = halo("verify", run_dir, code=1, prefix=BOUND_BY_MODES)
    assert "damaged" in outcome.output + outcome.errors


def test_one_failed_sync_of_a_sound_copy_does_not_hide_it_for_good(run_dir):
    run(SMALL, run_dir)
    (model,) = run_dir.rglob("*.blob")
    fault = ["strace", "-f", "-o", os.devnull, "-P", model, "--inject=fsync:error=EIO:when=1"]
    halo("resume", run_dir, "--steps=20", "--threads=1", prefix=fault)


def test_reading_a_sound_run_warns_of_nothing(run_dir):
    run(SMALL, run_dir)
    assert "cannot" not in halo("verify", run_dir).errors
