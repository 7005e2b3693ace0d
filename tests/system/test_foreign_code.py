"""No command runs code that another user has left where it happens to look."""

import os
import shutil
import subprocess
import sys

import pytest

from harness import ROOT, halo
from known_bugs import expect
from small_model import write_model

OTHER_USER = 65534
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can make another user's files")


def plant_code(file, *options):
    """Returns the file that the code makes if it is run."""
    mark = file.with_name("mark")
    code = f'#include <stdio.h>\n__attribute__((constructor)) static void f(void) {{ fopen("{mark}", "w"); }}'
    code += "\nvoid halo_outside_calls_change_no_result(void) {}"  # or its fopen alone would have it refused
    subprocess.run(["cc", "-fPIC", *options, "-xc", "-", "-o", file], input=code, text=True, check=True)
    return mark


def test_no_library_is_loaded_from_the_working_folder(tmp_path):
    mark = plant_code(tmp_path / "libcsv.so.3", "-shared")
    halo("--version", cwd=tmp_path, code=None)
    expect(not mark.exists(), "the code in ./libcsv.so.3 has been run")


def test_no_object_of_the_working_folder_is_linked_into_a_model(tmp_path):
    """The system's own library is loaded first, so that only the linker can find this one."""
    mark = plant_code(tmp_path / "libgcc_s.so.1", "-c")
    own = subprocess.check_output(["cc", "-print-file-name=libgcc_s.so.1"], text=True).strip()
    env = {"HALO_CACHE": str(tmp_path / "cache"), "LD_PRELOAD": own}
    halo("describe", write_model(tmp_path), cwd=tmp_path, env=env)
    expect(not mark.exists(), "the code in ./libgcc_s.so.1 has been run")


@as_root
def test_no_plugin_is_taken_from_another_users_cache(tmp_path):
    cache = tmp_path / "cache"
    model, env = write_model(tmp_path), {"HALO_CACHE": str(cache)}
    halo("describe", model, env=env)
    mark = plant_code(tmp_path / "theirs.so", "-shared")
    (plugin,) = cache.rglob("*.so")
    shutil.copy(tmp_path / "theirs.so", plugin)
    for path in (cache, *cache.rglob("*")):
        os.chown(path, OTHER_USER, OTHER_USER)
    halo("describe", model, env=env, code=None)
    expect(not mark.exists(), "their code has been run")


@as_root
def test_python_runs_no_program_that_another_user_has_put_in_a_folder_above(tmp_path):
    theirs, mark, mine = tmp_path / "build/bin/halo", tmp_path / "mark", tmp_path / "mine"
    theirs.parent.mkdir(parents=True)
    theirs.write_text(f"#!/bin/sh\n: > {mark}\n")
    theirs.chmod(0o755)
    for path in (theirs, *theirs.parents[:2]):
        os.chown(path, OTHER_USER, OTHER_USER)
    mine.mkdir()
    env = {name: value for name, value in os.environ.items() if name != "HALO"}
    env |= {"PATH": "/nowhere", "PYTHONPATH": str(ROOT / "python")}
    script = "import halosim; print('imported'); halosim.open_run('.')"
    tried = subprocess.run([sys.executable, "-c", script], cwd=mine, env=env, capture_output=True, text=True)
    assert "imported" in tried.stdout, tried.stderr
    expect(not mark.exists(), "../build/bin/halo has been run")


@pytest.mark.parametrize("mode", [0o777, 0o770])
def test_a_cache_in_which_others_can_write_is_refused(mode, tmp_path):
    cache = tmp_path / "cache"
    cache.mkdir()
    cache.chmod(mode)
    assert (
        "only you can write"
        in halo("describe", write_model(tmp_path), env={"HALO_CACHE": str(cache)}, code=2).errors
    )


def test_a_compiler_and_a_cache_may_still_be_named_from_the_working_folder(tmp_path):
    (tmp_path / "own++").symlink_to(shutil.which("g++"))
    halo("describe", write_model(tmp_path), cwd=tmp_path, env={"HALO_CXX": "./own++", "HALO_CACHE": "cache"})


@as_root
def test_another_users_plugin_is_not_taken_from_a_cache_that_has_since_been_made_private(tmp_path):
    cache = tmp_path / "cache"
    model, env = write_model(tmp_path), {"HALO_CACHE": str(cache)}
    halo("describe", model, env=env)
    mark = plant_code(tmp_path / "theirs.so", "-shared")
    (plugin,) = cache.rglob("*.so")
    shutil.copy(tmp_path / "theirs.so", plugin)
    os.chown(plugin, OTHER_USER, OTHER_USER)
    halo("describe", model, env=env, code=None)
    expect(not mark.exists(), "their code has been run")


def test_a_plugin_that_others_can_write_is_neither_made_nor_taken(tmp_path):
    cache = tmp_path / "cache"
    cache.mkdir(mode=0o755)
    model, env = write_model(tmp_path), {"HALO_CACHE": str(cache)}
    halo("describe", model, env=env, prefix=["sh", "-c", 'umask 0; exec "$@"', "sh"])
    (plugin,) = cache.rglob("*.so")
    assert plugin.stat().st_mode & 0o022 == 0

    mark = plant_code(tmp_path / "theirs.so", "-shared")
    shutil.copy(tmp_path / "theirs.so", plugin)
    plugin.chmod(0o775)  # as an earlier version may have left it
    halo("describe", model, env=env, code=None)
    assert not mark.exists()
