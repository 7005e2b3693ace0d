"""Commands on one machine, after small mishaps and on odd input."""

import os
import shutil
import subprocess

import pytest

from harness import BUILD, HALO, Process, Scenario, halo, run, wait_until
from known_bugs import expect
from small_model import write_model

SMALL = Scenario("spheres", 2, "side=6")
SPHERES = BUILD / "lib/halo/models/spheres.so"


def test_a_run_that_died_while_it_made_its_folder_can_be_given_again(tmp_path):
    words = ["run", *SMALL.arguments(), "--threads=1", "--dir-in", tmp_path]
    assert halo(*words, prefix=["prlimit", "--fsize=20000", "--core=0"], code=None).code != 0
    again = halo(*words, code=None)
    expect(again.code == 0, again.errors)


@pytest.mark.parametrize("files", [1, 2, 3])
def test_a_run_that_died_between_its_first_files_can_be_given_again(run_dir, files):
    renames = "rename,renameat,renameat2"
    kill = ["strace", "-o", os.devnull, f"--inject={renames}:error=EIO:signal=KILL:when={files + 1}"]
    assert run(SMALL, run_dir, prefix=kill, code=None).code != 0
    run(SMALL, run_dir, "--reuse")


def test_a_run_is_resumed_on_fewer_nodes_where_there_are_no_hard_links(run_dir, tmp_path):
    source = tmp_path / "no_links.c"
    source.write_text(
        "#include <errno.h>\nint link() { return errno = EPERM, -1; }\nint linkat() { return link(); }"
    )
    halo("-shared", "-fPIC", source, "-o", tmp_path / "no_links.so", program="cc")
    run(SMALL, run_dir, "--nodes=3")
    env = {"LD_PRELOAD": str(tmp_path / "no_links.so")}
    resumed = halo("resume", run_dir, "--nodes=1", "--threads=1", "--steps=3", env=env, code=None)
    expect(resumed.code == 0, resumed.errors)


def test_a_plugin_that_is_cut_short_is_refused(tmp_path):
    os.truncate(shutil.copy(SPHERES, tmp_path), 5000)
    code = halo("describe", tmp_path / SPHERES.name, prefix=["prlimit", "--core=0"], code=None).code
    expect(code == 2, f"it exited with {code}")


def test_a_plugin_that_is_cut_short_in_the_cache_is_built_again(tmp_path):
    source, env = write_model(tmp_path), {"HALO_CACHE": str(tmp_path / "cache")}
    halo("describe", source, env=env)
    (plugin,) = (tmp_path / "cache").rglob("*.so")
    os.truncate(plugin, 20000)
    code = halo("describe", source, env=env, prefix=["prlimit", "--core=0"], code=None).code
    expect(code == 0, f"it exited with {code}")


def test_the_live_page_may_start_before_its_run(run_dir):
    with Process("serve", run_dir, "--port=0") as serve:
        wait_until(lambda: serve.lines or serve.popen.poll() is not None, "its address")
        expect(serve.lines, serve.errors)


def test_a_key_that_is_nested_very_deeply_is_refused(tmp_path):
    (config := tmp_path / "deep.toml").write_text("a." * 200_000 + "a = 1\n")
    limits = ["prlimit", "--core=0", f"--stack={8 << 20}"]
    code = halo("reference", *SMALL.arguments(), "--config", config, prefix=limits, code=None).code
    expect(code == 2, f"it exited with {code}")


@pytest.mark.parametrize("key", ["a.", '"=".', "'#' . "])
def test_so_is_one_in_a_cluster_file(tmp_path, key):
    (file := tmp_path / "deep.toml").write_text(f"[{key * 200_000}a]\n")
    assert "line 1" in halo("status", file, prefix=["prlimit", "--core=0"], code=2).errors


def test_a_plugin_in_the_cache_whose_data_never_reached_the_disk_is_built_again(tmp_path):
    """After a power cut a file can have its size, and zeros for its contents."""
    source, env = write_model(tmp_path), {"HALO_CACHE": str(tmp_path / "cache")}
    halo("describe", source, env=env)
    (plugin,) = (tmp_path / "cache").rglob("*.so")
    size = plugin.stat().st_size
    os.truncate(plugin, 0)
    os.truncate(plugin, size)
    again = halo("describe", source, env=env, code=None)
    expect(again.code == 0, again.errors)


def test_a_command_whose_reader_has_gone_dies_of_no_signal(run_dir):
    run(SMALL, run_dir)
    reading, writing = os.pipe()
    os.close(reading)
    ended = subprocess.run([HALO, "watch", run_dir, "--json"], stdout=writing, stderr=subprocess.PIPE)
    os.close(writing)
    assert ended.returncode == 1 and b"Broken pipe" in ended.stderr


def test_a_run_may_keep_any_number_of_steps(run_dir):
    run(SMALL, run_dir, "--keep-every=1")
    with Process("resume", run_dir, "--steps=100000", "--threads=1", "--json") as resume:
        wait_until(lambda: resume.popen.poll() is not None or resume.events("saved"), "an answer")
        assert resume.events("saved")


def test_a_command_takes_no_library_apart_under_its_last_threads(tmp_path):
    """A thread of TBB may end at any moment, and then calls into OpenSSL."""
    source = tmp_path / "fragile.c"
    source.write_text("#include <stdlib.h>\n__attribute__((destructor)) static void end() { abort(); }")
    halo("-shared", "-fPIC", source, "-o", tmp_path / "fragile.so", program="cc")
    env = {"LD_PRELOAD": str(tmp_path / "fragile.so")}
    assert "".join(halo("--version", env=env).lines).startswith("halo ")
    halo("verify", tmp_path / "nothing", env=env, code=2)
