"""`halo migrate` loses nothing, whenever it is stopped, and leaves alone what it must."""

import fcntl
import itertools
import os
import shutil
import subprocess

import pytest

from harness import Scenario, halo, run
from release_bundles import RELEASES
from release_data import NO_OPTIONS, Stored, files_in, needs_x86, verified

pytestmark = needs_x86
STAMP = "halo-format"
# For LD_PRELOAD: no plug-in of ae355da can be loaded.
REFUSER = """
#define _GNU_SOURCE
#include <dlfcn.h>
void* dlopen(const char* path, int mode) {
  const __typeof__(&dlopen) real = dlsym(RTLD_NEXT, "dlopen");
  void* library = real(path, mode);
  return library && dlsym(library, "halo_bounds_solver_errors") ? real("/absent", mode) : library;
}
"""


@pytest.fixture
def stored(run_dir):
    return Stored("1c83617", run_dir)


def lasting_files(folder):
    return {
        path: data for path, data in files_in(folder).items() if path.suffix not in (".replacing", ".lock")
    }


@pytest.mark.parametrize("fault", ["rename,renameat,renameat2:signal=KILL", "fsync,fdatasync:error=ENOSPC"])
@pytest.mark.parametrize("release", RELEASES)
def test_it_may_be_killed_or_find_the_disk_full_at_any_write(release, fault, run_dir):
    stored = Stored(release, run_dir)
    for name in ("runs/pond", "archives/before_births", "cluster/n0"):
        clean, work = shutil.copytree(stored / name, stored / "clean"), stored / "work"
        halo("migrate", clean)
        for call in itertools.count(1):
            shutil.copytree(stored / name, work)
            strace = ["strace", "-f", "-o", stored / "trace", f"--inject={fault}:when={call}"]
            strace.append(f"--trace={fault.split(':')[0]}")
            halo("migrate", work, prefix=strace, code=None, env={"ASAN_OPTIONS": "detect_leaks=0"})
            if name in stored.names:
                assert verified(halo("verify", work, "--json")) == stored.held(name)
            halo("migrate", work)
            assert lasting_files(work) == lasting_files(clean)
            shutil.rmtree(work)
            if not any(word in (stored / "trace").read_text() for word in ("INJECTED", "SIGKILL")):
                break
        assert call > 2
        shutil.rmtree(clean)


@pytest.mark.parametrize("name", ["runs/pond", "cluster/n0"])
def test_a_folder_in_use_is_refused(stored, name):
    before, folder = files_in(stored / name), os.open(stored / name, os.O_RDONLY)
    fcntl.flock(folder, fcntl.LOCK_EX)  # as every release does
    assert "another halo process" in halo("migrate", stored / name, code=2).errors
    os.close(folder)
    assert files_in(stored / name) == before


def test_what_this_release_stores_has_a_stamp_and_what_a_later_one_stores_is_refused(run_dir, tmp_path):
    archive, node = tmp_path / "archive", run_dir / "nodes" / "0"
    run(Scenario("epidemic", 1), run_dir)
    halo("archive", run_dir, "--out", archive)
    halo("cluster", "init", "127.0.0.1", "--out", tmp_path / "cluster.toml")
    as_node = ["node", "--solo", "--cluster", tmp_path / "cluster.toml", "--data"]
    commands = {
        archive: [["verify"], ["reference", "--steps=2", "--from"]],
        node: [as_node],
        run_dir: [
            ["verify"],
            ["status"],
            ["resume"],
            ["run", "epidemic", "--seed=1", "--steps=1", "--overwrite", "--dir"],
        ],
    }
    for folder, attempts in commands.items():
        before = lasting_files(folder)
        assert "up to date" in halo("migrate", folder).output
        assert lasting_files(folder) == before
        stamp = (folder / STAMP).read_text()
        (folder / STAMP).write_text(f"{int(stamp.split()[0]) + 1} halo 7.3.0\n")
        for words in [["migrate"], *attempts]:
            assert "halo 7.3.0" in halo(*words, folder, code=2).errors
        (folder / STAMP).write_text(stamp)
        assert lasting_files(folder) == before


def test_a_lost_stamp_costs_nothing(run_dir):
    digest = run(Scenario("epidemic", 2), run_dir).done["digest"]
    before = lasting_files(run_dir)
    for stamp in list(run_dir.rglob(STAMP)):
        stamp.unlink()
    assert verified(halo("verify", run_dir, "--json")) == {2: digest}
    halo("migrate", run_dir)
    assert lasting_files(run_dir) == before


def test_one_that_cannot_be_migrated_does_not_hold_up_the_others(stored):
    (stored / "archives/cortex/archive.record").write_bytes(b"damaged")
    (stored / "archives/latest").symlink_to("pond")
    (stored / "archives/notes").mkdir()
    assert "1 of 3 could not" in halo("migrate", stored / "archives", code=1).errors
    assert sorted(path.parent.name for path in stored.folder.glob(f"archives/*/{STAMP}")) == [
        "before_births",
        "latest",
        "pond",
    ]
    for nothing in ("archives/notes", "absent"):
        halo("migrate", stored / nothing, code=2)
    assert not (stored / "absent").exists()


@pytest.mark.sample
def test_a_lost_last_step_does_not_shut_in_an_earlier_one(stored):
    for shard in stored.folder.glob("runs/pond/nodes/*/vault/*/60-*.piece"):
        shard.unlink()
    halo("migrate", stored / "runs/pond")
    assert verified(halo("verify", stored / "runs/pond", "--step=20", "--json")) == {
        20: stored.held("runs/pond")[20]
    }


def test_those_who_share_an_archive_can_still_read_it(stored):
    archive = stored / "archives/pond"
    for path in archive.rglob("*"):
        path.chmod(0o750 if path.is_dir() else 0o640)
    halo("migrate", archive, prefix=["sh", "-c", 'umask 077; exec "$@"', "sh"])
    assert all(path.stat().st_mode & 0o040 for path in archive.rglob("*") if path.name != STAMP)


def test_a_plugin_that_cannot_be_loaded_here_is_replaced_by_its_source(run_dir, tmp_path):
    """As on another kind of processor."""
    stored, library = Stored("ae355da", run_dir), tmp_path / "refuser.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=REFUSER, text=True, check=True
    )
    archive = stored / "archives/pond"
    here = {
        "env": {"LD_PRELOAD": str(library), "ASAN_OPTIONS": "verify_asan_link_order=0:detect_leaks=0"}
        | NO_OPTIONS
    }
    assert "halo migrate PATH MODEL" in halo("verify", archive, code=2, **here).errors
    source = stored / "sources/pond.cpp"
    header = source.with_name("pond_agents.hpp")
    text = header.read_text()
    header.write_text(text.replace("  uint8_t clone = 0;\n", "").replace("clone, ", ""))
    rules = source.read_text()
    source.write_text(rules.replace(".clone = static_cast<uint8_t>(left)", ".energy = 0"))
    assert "was saved with the digest" in halo("migrate", archive, source, code=2, **here).errors
    header.write_text(text)
    source.write_text(rules)
    halo("migrate", archive, source, **here)
    assert verified(halo("verify", archive, "--json", **here)) == stored.held("archives/pond")
