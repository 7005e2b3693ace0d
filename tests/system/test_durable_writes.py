"""A command that reports success has written and synced all that it says it has."""

import os
import re
import shutil
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Process, Scenario, halo, reference, run, wait_until

SMALL = Scenario("epidemic", 10, "scale=0.1")


@pytest.fixture(scope="module")
def finished(tmp_path_factory):
    folder = tmp_path_factory.mktemp("finished") / "run"
    run(SMALL, folder, "--keep=5")
    yield folder
    shutil.rmtree(folder)


def synced_by(trace, *arguments):
    """The files and folders that a command and its children sync, by their final names."""
    halo(*arguments, prefix=["strace", "-f", "-y", "--seccomp-bpf", "--trace=fsync,fdatasync", "-o", trace])
    paths = re.findall(r"sync\(\d+<([^>]*)>", trace.read_text())
    return {Path(re.sub(r"\.((unfinished\.)?replacing|\w+\.partial)$", "", path)) for path in paths}


def test_a_run_syncs_its_definition_and_every_new_folders_name(tmp_path):
    folder = tmp_path / "runs/a"
    synced = synced_by(tmp_path / "trace", "run", *SMALL.arguments(), "--threads=1", "--dir", folder)
    files = {folder / name for name in ("run.json", "model.so", "nodes")}
    assert {tmp_path, folder.parent, folder, *files} <= synced


@pytest.mark.parametrize("kind", ["csv", "hdf5", "vtkhdf", "observables"])
def test_an_export_syncs_its_file_and_every_new_folders_name(finished, tmp_path, kind):
    out = tmp_path / "results/today/out"
    synced = synced_by(tmp_path / "trace", "export", finished, "--format", kind, "--out", out)
    assert {out, out.parent, out.parent.parent, tmp_path} <= synced


@pytest.mark.parametrize("command", ["archive", "init"])
def test_archives_and_cluster_files_sync_every_new_folders_name(finished, tmp_path, command):
    out = tmp_path / "projects/tissue/out"
    words = ["archive", finished] if command == "archive" else ["cluster", "init", "a"]
    assert {out.parent, out.parent.parent, tmp_path} <= synced_by(tmp_path / "trace", *words, "--out", out)


@pytest.mark.parametrize("name", ["+10-", "model.so"], ids=["shard", "definition"])
def test_a_write_that_fails_at_close_has_not_saved_anything(run_dir, odd_disk, name):
    outcome = run(SMALL, run_dir, env=odd_disk("fails_at_close", f"{name}"), code=None)
    if name == "model.so":
        assert outcome.code != 0
    else:
        assert outcome.done["digest"] == reference(SMALL).done["digest"]
        halo("verify", run_dir)


@pytest.mark.parametrize("kind", ["hdf5", "vtkhdf"])
def test_an_export_that_fails_at_close_leaves_no_file(finished, tmp_path, odd_disk, kind):
    env = odd_disk("fails_at_close", str(tmp_path))
    halo("export", finished, "--format", kind, "--out", tmp_path / "out", env=env, code=1)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize("is_link", [False, True])
def test_a_second_export_to_the_same_place_is_refused(finished, tmp_path, is_link):
    """The first is held up at its first rename."""
    out, renames = tmp_path / "cells.csv", "rename,renameat,renameat2"
    if is_link:
        out.symlink_to("not-there-yet.csv")
    hold = ["strace", "-f", "-o", os.devnull, f"--trace={renames}", f"--inject={renames}:delay_enter=300s"]
    words = ["export", finished, "--format=csv", "--out", out]
    with Process(*words, "--step=5", prefix=hold) as first:
        try:
            wait_until(lambda: any(tmp_path.glob("*.partial")), "its draft")
            assert "another halo process" in halo(*words, code=2).errors
        finally:
            os.killpg(first.popen.pid, 9)
    wait_until(lambda: halo(*words, code=None).code == 0, "the first to let go")
    assert not any(tmp_path.glob(".*"))


def test_of_several_archives_with_one_name_one_is_written(finished, tmp_path):
    """Each is held up between its look at the folder and its first change."""
    out, makes = tmp_path / "archive", "mkdir,mkdirat"
    hold = ["strace", "-f", "-o", os.devnull, "-P", out, f"--inject={makes}:delay_enter=1s:when=1"]

    def archive(step):
        return halo("archive", finished, "--step", step, "--out", out, prefix=hold, code=None).code

    with ThreadPoolExecutor() as pool:
        codes = dict(zip((5, 10), pool.map(archive, (5, 10)), strict=True))
    assert sorted(codes.values()) == [0, 2]
    (verified,) = halo("verify", out, "--json").events("verified")
    assert codes[verified["step"]] == 0
