"""The wheel and the tarball, as a user without root or a compiler finds them."""

import fcntl
import json
import os
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from bare_root import BareRoot
from harness import BUILD, ROOT, Scenario, free_port, halo, plugin_for_tests, reference
from networks import needs_root

PACKAGER = ROOT / "scripts" / "packager"
STARTER = ROOT / "share" / "halo" / "starter.cpp"
SHIPPED = [Scenario("cortex", 60, "scale=0.02"), Scenario("tumour", 20, "side=24")]
STANDARD_HEADERS = """
    algorithm array atomic bit bitset cassert cerrno cfloat charconv chrono climits cmath complex concepts
    csignal cstdio cstdlib cstring deque filesystem fstream functional immintrin.h iomanip iostream list map
    memory mutex numbers numeric optional queue random ranges set span sstream string_view sys/stat.h thread
    tuple unistd.h unordered_map valarray variant vector
"""


@pytest.fixture(scope="module")
def dist(tmp_path_factory):
    """Made once, by whichever of pytest's processes comes first."""
    shared = tmp_path_factory.getbasetemp()
    has_siblings = "PYTEST_XDIST_WORKER" in os.environ or "HALO_TESTS_IN_BATCHES" in os.environ
    folder = (shared.parent if has_siblings else shared) / "dist"
    with folder.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not any(folder.glob("*.whl")):
            subprocess.run(["/usr/bin/python3", "-B", PACKAGER, BUILD, folder], check=True)
    return folder


def wheel_in(dist):
    (wheel,) = dist.glob("*.whl")
    return wheel


def digest_in(events):
    return json.loads(events.splitlines()[-1])["digest"]


def check_runs(root, program):
    """A model of one's own, and shipped ones, give the source build's digests on four nodes."""
    for scenario in (Scenario("starter.cpp", 150), *SHIPPED):
        words = " ".join(map(str, scenario.arguments()))
        command = f"{program} run {words} --nodes 4 --threads 1 --dir runs/{scenario} --json"
        # What a cluster's modules might have left behind.
        events = root.run(command, CXX="g++-4.8", GCC_EXEC_PREFIX="/opt/gcc/", LIBRARY_PATH="/opt/gcc/lib")
        expected = Scenario(STARTER, 150) if scenario.model == "starter.cpp" else scenario
        assert digest_in(events) == reference(expected).done["digest"]
        own = root.run(f"{program} reference {words} --json")
        assert digest_in(own) == digest_in(events)
        assert "has no plain build" not in own


def test_auditwheel_finds_the_wheel_fit_for_glibc_2_28(dist):
    verdict = subprocess.check_output([sys.executable, "-m", "auditwheel", "show", wheel_in(dist)], text=True)
    assert 'following platform tag: "manylinux_2_28_x86_64"' in " ".join(verdict.split())
    assert wheel_in(dist).name.endswith("-py3-none-manylinux_2_28_x86_64.whl")


def dynamic_symbols(file, which):
    """Pairs of a name and a version. Weak imports are left out, since a program starts without them."""
    lines = subprocess.run(["nm", "-D", which, file], capture_output=True, text=True).stdout
    return re.findall(r"^[\w ]{16} [^wv] ([^@\s]+)@*(\S*)$", lines, re.MULTILINE)


def test_glibc_2_28_or_the_package_has_every_function_that_is_asked_for(dist, tmp_path):
    """auditwheel reads only versions, and would not notice a new function that is asked for by name."""
    source = tmp_path / "model.cpp"
    source.write_text(
        "".join(f"#include <{name}>\n" for name in STANDARD_HEADERS.split()) + STARTER.read_text()
    )
    halo("describe", source, program=dist / "halo/bin/halo", env={"HALO_CACHE": str(tmp_path)})
    (plugin,) = tmp_path.glob("*.so")

    def is_old(version):
        return tuple(map(int, re.findall(r"\d+", version) or [99])) <= (2, 28)

    glibc = [
        f"/usr/lib/x86_64-linux-gnu/{name}" for name in ("libc.so.6", "libm.so.6", "ld-linux-x86-64.so.2")
    ]
    have = {
        name for file in glibc for name, version in dynamic_symbols(file, "--defined-only") if is_old(version)
    }
    libraries = list((dist / "halo/lib").glob("*.so*"))
    have |= {name for file in libraries for name, _ in dynamic_symbols(file, "--defined-only")}
    programs = [file for file in dist.glob("halo/**/*") if file.is_file() and os.access(file, os.X_OK)]
    files = {plugin, *libraries, *programs, *dist.glob("halo/lib/halo/models/*.so")}
    for model in (plugin, *dist.glob("halo/lib/halo/models/*.so")):
        plain = tmp_path / f"{model.stem}.plain"
        subprocess.run(
            ["objcopy", f"--dump-section=.halo_plain={plain}", model, tmp_path / "copy"], check=True
        )
        assert plain.exists(), f"{model.name} has no plain build"
        files.add(plain)
    assert {"halo", "etcd", "cc1plus", "ld", "cortex.so", "libstdc++.so.6"} <= {file.name for file in files}
    wanted = {(file.name, *symbol) for file in files for symbol in dynamic_symbols(file, "-u")}
    assert len(wanted) > 1000
    assert [
        (file, name, version)
        for file, name, version in wanted
        if name not in have or (version.startswith("GLIBC_") and not is_old(version))
    ] == []


@pytest.mark.parametrize("call", ["strerrorname_np(1)", "pthread_kill(0, 0)"], ids=["new", "changed"])
def test_a_function_that_glibc_2_28_lacks_stops_the_packaging(call, tmp_path):
    source = (
        f"#define _GNU_SOURCE\n#include <signal.h>\n#include <string.h>\nint main() {{ return !{call}; }}"
    )
    subprocess.run(["gcc", "-xc", "-", "-o", tmp_path / "program"], input=source, text=True, check=True)
    lower = f"import glibc; glibc.lower({str(tmp_path / 'program')!r}, {{'__libc_start_main'}})"
    done = subprocess.run(["/usr/bin/python3", "-Bc", lower], cwd=PACKAGER, capture_output=True, text=True)
    assert f"needs {call.split('(')[0]}@GLIBC_2.3" in done.stderr


def test_the_shim(tmp_path):
    subprocess.run(
        ["gcc", Path(__file__).with_name("glibc_shim_check.c"), "-o", tmp_path / "check"], check=True
    )
    subprocess.run([tmp_path / "check"], check=True)


def test_exceptions_pass_through_the_packaged_engine(dist, run_dir):
    """Unwinding uses the shim."""
    arguments = [plugin_for_tests("faulty"), "--seed=1", "--steps=9", "--set=fault=throw", "--dir", run_dir]
    assert re.search(
        r"step \d+: agent", halo("run", *arguments, program=dist / "halo/bin/halo", code=1).errors
    )


def test_the_packaged_engine_takes_a_profile(dist):
    """Its timers are the shim's."""
    arguments = ["cortex", "--set=scale=0.05", "--steps=400", "--threads=1"]
    assert "rule: Segment" in halo("profile", *arguments, program=dist / "halo/bin/halo").output


def test_the_packaged_engine_names_the_line_of_a_crash_and_shows_what_is_printed(dist, run_dir):
    scenario = Scenario(ROOT / "tests/models/chatty.cpp", 9, "talk=one crash=null")
    errors = halo(
        "run", *scenario.arguments(), "--dir", run_dir, program=dist / "halo/bin/halo", code=1
    ).errors
    assert re.search(r"\(Walker\)\] by cout.* crashed .* at [^,]+/chatty.cpp:\d+", errors, re.DOTALL)


def test_the_quick_folder_needs_only_glibc(tmp_path):
    subprocess.run(["/usr/bin/python3", "-B", PACKAGER, "--quick", BUILD, tmp_path], check=True)
    program = tmp_path / "halo/bin/halo"
    outside = re.findall(r"=> /(?:usr/)?lib\S*/(\S+)", subprocess.check_output(["ldd", program], text=True))
    assert set(outside) == {"libc.so.6", "libm.so.6"}
    outcome = halo("reference", *SHIPPED[0].arguments(), "--json", program=program)
    assert outcome.done["digest"] == reference(SHIPPED[0]).done["digest"]


def test_pip_installs_the_engine_from_the_projects_top_folder(dist, tmp_path):
    """As it does with a clone of a git URL. The script's stand-in spares a second build."""
    source, site = tmp_path / "source", tmp_path / "site"
    shutil.copytree(PACKAGER, source / "scripts/packager")
    shutil.copy(ROOT / "pyproject.toml", source)
    script = source / "scripts/package"
    script.write_text(
        f"#!/bin/sh -e\n/usr/bin/python3 -B scripts/packager --help\nmkdir dist\ncp {wheel_in(dist)} dist\n"
    )
    script.chmod(0o755)
    install = [sys.executable, "-m", "pip", "install", "--no-index", "--no-deps", "--target", site, source]
    subprocess.run(install, check=True)
    outcome = halo("reference", *SHIPPED[0].arguments(), "--json", program=site / "halosim_engine/bin/halo")
    assert outcome.done["digest"] == reference(SHIPPED[0]).done["digest"]


def test_the_slurm_job_finds_its_task_from_the_command_that_pip_installs(dist, tmp_path):
    subprocess.run([sys.executable, "-m", "venv", tmp_path], check=True)
    subprocess.run([tmp_path / "bin/pip", "install", "--no-index", "--no-deps", wheel_in(dist)], check=True)
    srun = 'while [[ $1 == --* ]]; do shift; done; "$1" "$2" --help && touch found; exit 1'
    for name, text in {"scontrol": "echo 127.0.0.1", "squeue": "", "srun": srun}.items():
        (tmp_path / "bin" / name).write_text(f"#!/bin/bash\n{text}\n")
        (tmp_path / "bin" / name).chmod(0o755)
    env = {"PATH": f"{tmp_path}/bin:/usr/bin:/bin", "SLURM_JOB_ID": "1", "HALO_PORT": str(free_port())}
    job = ["bash", "share/halo/cluster/job.sbatch", "results", "jumpers", "--seed=1", "--steps=1"]
    subprocess.run(job, env=env, cwd=tmp_path)
    assert (tmp_path / "found").exists()


@needs_root
def test_the_wheel_in_a_root_that_has_only_python(dist, run_dir):
    root = BareRoot(run_dir).with_only_python()
    root.give_user(wheel_in(dist), STARTER)
    root.run("python3 -m venv env; env/bin/pip install --no-index --no-deps *.whl")
    assert (
        root.run("env/bin/python -c 'import os; print(os.getuid())'; command -v c++ g++ as ld || :")
        == "65534\n"
    )
    check_runs(root, "env/bin/halo")
    root.run("env/bin/halo export runs/starter --format vtkhdf --out cells.vtkhdf")
    on_lanes = "env/lib/*/site-packages/halosim_engine/lib/halo/model_sources/spheres/spheres.cpp"
    events = root.run(f"env/bin/halo run {on_lanes} --seed 1 --steps 5 --set side=12 --dir runs/lanes --json")
    assert digest_in(events) == reference(Scenario("spheres", 5, "side=12")).done["digest"]

    (site,) = root.home.glob("env/lib/*/site-packages")
    find = [sys.executable, "-c", "import halosim.command; print(halosim.command.find_halo())"]
    found = subprocess.check_output(find, env={"PYTHONPATH": site}, text=True)
    assert found == f"{site}/halosim_engine/bin/halo\n"


@needs_root
def test_the_wheel_translates_a_model_and_runs_it_under_cpython(dist, run_dir):
    root = BareRoot(run_dir).with_only_python()
    root.give_user(wheel_in(dist), ROOT / "tests/system/python_models/spheroid.py")
    root.run("python3 -m venv env; env/bin/pip install --no-index --no-deps *.whl")
    checked = root.run("env/bin/halo check spheroid.py --steps 2 --set side=160 --set first_radius=35")
    assert re.search("CPython +equals the reference in every step", checked)


PICTURE = """
import halosim

run = halosim.run(open("starter.cpp").read(), seed=1, steps=150, nodes=4, threads=1, keep_every=50)
run.picture("picture.png", color="generation", grid="nutrient")
run.animation("film.gif")
cells = run.agents()
assert len(cells["position"]) == run.status().saved.agents
halosim.reference("starter.cpp", seed=1, steps=1, first_state=halosim.FirstState({"Cell": cells}))
assert halosim.sweep("starter.cpp", seeds=[1], steps=2).diameters.shape == (1, 2, 10)
print(run.status().saved.digest)
"""


@needs_root
@pytest.mark.long
@pytest.mark.parametrize(("release", "glibc"), [("bullseye", "2.31"), ("trixie", "2.41")])
def test_other_systems(release, glibc, dist, run_dir):
    """Debian 11 has Python 3.9. Both packages, with what the wheel needs from the index."""
    root = BareRoot(run_dir).with_debian(release)
    root.give_user(wheel_in(dist), dist / "halo.tar.gz", STARTER, ROOT / "tests/models/chatty.cpp")
    assert root.run("getconf GNU_LIBC_VERSION; command -v c++ g++ as ld || :") == f"glibc {glibc}\n"
    (root.home / "picture.py").write_text(PICTURE)
    root.run("python3 -m venv env; env/bin/pip install *.whl")
    assert root.run("env/bin/python picture.py").strip() == reference(Scenario(STARTER, 150)).done["digest"]
    assert (root.home / "picture.png").read_bytes().startswith(b"\x89PNG")
    root.run("tar xf halo.tar.gz; mv halo moved")
    check_runs(root, "moved/bin/halo")
    job = "chatty.cpp --seed 1 --steps 9 --set talk=one --set crash=null --threads 2 --dir crash"
    crash = root.run(f"! moved/bin/halo run {job} 2>&1")
    assert re.search(r"\(Walker\)\] by cout.* crashed .* at [^,]+/chatty.cpp:\d+", crash, re.DOTALL)
