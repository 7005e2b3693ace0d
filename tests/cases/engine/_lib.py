"""A scratch folder, and one model under `halo reference` and `halo run`."""

import atexit
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from pathlib import Path

CONTROL = "--control" in sys.argv
HALO = os.environ.get("HALO", "halo")
FOLDER = Path(tempfile.mkdtemp(prefix="engine-"))
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))


def _end(word, text, code):
    print(f"{word}: {text}", flush=True)
    sys.exit(code)


def bug(text):
    _end("BUG", text, 1)


def ok(text):
    _end("ok", text, 0)


def no_case(text):
    _end("could not set the case up", text, 2)


@dataclass
class Result:
    code: int  # None if it ran out of time
    error: str
    digest: str = None
    observables: dict = field(default_factory=dict)
    ledger: list = field(default_factory=list)

    def __str__(self):
        if self.code == 0:
            return f"digest {self.digest[:12]}"
        lines = [line.strip() for line in self.error.splitlines() if "All nodes share" not in line]
        said = " ".join([line for line in lines if "error" in line][:1] or lines)
        ended = "no end in time" if self.code is None else f"exit {self.code}"
        return f"{ended} ({said.replace(str(FOLDER) + '/', '')[:330]})"

    def last(self, name):
        return self.observables[name][-1]


def model(text, name="model"):
    path = FOLDER / f"{name}.cpp"
    path.write_text(text)
    return path


def halo(*arguments, timeout=150, **variables):
    environment = {"HALO_CACHE": str(FOLDER / "cache"), **os.environ, **variables}
    process = subprocess.Popen(
        [HALO, *map(str, arguments)],
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        text=True,
        errors="replace",
        env=environment,
        cwd=FOLDER,
        start_new_session=True,
    )
    try:
        out, error = process.communicate(timeout=timeout)
        code = process.returncode
    except subprocess.TimeoutExpired:
        os.killpg(process.pid, signal.SIGKILL)
        (out, error), code = process.communicate(), None
    finally:
        if process.poll() is None:
            os.killpg(process.pid, signal.SIGKILL)
    result = Result(code, error)
    result.out = out
    for line in out.splitlines():
        try:
            event = json.loads(line)
        except ValueError:
            continue
        if not isinstance(event, dict):
            continue
        if event.get("event") in ("saved", "state"):
            result.ledger += event.get("ledger", [])
            for name, values in event.get("observables", {}).items():
                result.observables.setdefault(name, []).extend(values)
        if event.get("event") == "done":
            result.digest = event["digest"]
        if event.get("event") in ("failed", "error") and not error.strip():
            result.error += line
    return result


def reference(source, steps, *options, seed=1, **more):
    return halo("reference", source, "--seed", seed, "--steps", steps, "--json", *options, **more)


def run(source, steps, *options, seed=1, nodes=1, threads=1, **more):
    folder = Path(tempfile.mkdtemp(dir=FOLDER))
    try:
        return halo(
            "run",
            source,
            "--seed",
            seed,
            "--steps",
            steps,
            "--json",
            "--dir",
            folder / "run",
            "--nodes",
            nodes,
            "--threads",
            threads,
            *options,
            **more,
        )
    finally:
        shutil.rmtree(folder, ignore_errors=True)


def sound_reference(source, steps, *options, **more):
    result = reference(source, steps, *options, **more)
    if result.code != 0:
        no_case(f"the reference gave {result}")
    return result


def must_equal_reference(source, steps, *options, show=None, may_refuse=False, **layout):
    """Ends the script. `may_refuse`: exit code 2 from both commands is an honest answer."""
    wanted = reference(source, steps, *options)
    got = run(source, steps, *options, **layout)
    if may_refuse and wanted.code == 2 and got.code == 2:
        ok(f"both refuse: {got}")
    if wanted.code != 0:
        no_case(f"the reference gave {wanted}")

    def figure(result):
        return f", {show} = {result.last(show)}" if show and result.code == 0 else ""

    if got.code != 0 or got.digest != wanted.digest or got.observables != wanted.observables:
        bug(f"the run gave {got}{figure(got)}; the reference {wanted}{figure(wanted)}")
    ok(f"the run and the reference gave {got}{figure(got)}")


def must_fail_or_agree(source, steps, show):
    """Ends the script. For a model that halo ought to stop: what it lets through must equal the reference."""
    results = {
        "the reference": reference(source, steps),
        "1 node": run(source, steps),
        "4 nodes": run(source, steps, nodes=4),
    }
    told = "; ".join(
        f"{name}: {result}" + (f", {show} = {result.last(show)}" if result.code == 0 else "")
        for name, result in results.items()
    )
    if any(
        result.code is None or " error: " in result.error or (CONTROL and result.code != 0)
        for result in results.values()
    ):
        no_case(told)
    if any(
        result.code == 0 and result.digest != results["the reference"].digest for result in results.values()
    ):
        bug(told)
    ok(told)


def children_must_start_as_zero(helper, birth):
    """Ends the script. `birth` gives birth to a Cell whose `memory` the model never sets."""
    source = model(
        """
#include <halo/halo.hpp>
struct Cell { double size; std::array<double, 26> memory; HALO_VISIBLE(size) HALO_PRIVATE(memory) };
%s
struct Colony {
  halo::Observable not_zero;
  void setup(halo::World& world) { world.size = {20, 20, 20}; not_zero = world.sum("not_zero"); }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(halo::Self<Cell> self) const {
    for (auto other : self.neighbours()) self->size += 1e-3 * halo::exp(other.distance());
    for (const double value : self->memory) self.observe(not_zero, value != 0);
    if (self.chance(0.3)) { %s }
  }
};
HALO_MODEL(Colony, Cell)
"""
        % (helper, birth)
    )
    results = {
        "the reference": reference(source, 4),
        "1 node": run(source, 4),
        "3 nodes": run(source, 4, nodes=3),
    }
    if all(result.code == 2 for result in results.values()) and not CONTROL:
        ok(f"it is refused: {results['1 node']}")
    told = "; ".join(
        f"{name}: {result}"
        + (f", {result.last('not_zero'):.0f} unset numbers are not 0" if result.code == 0 else "")
        for name, result in results.items()
    )
    if any(result.code != 0 for result in results.values()):
        no_case(told)
    if len({result.digest for result in results.values()}) != 1 or any(
        result.last("not_zero") for result in results.values()
    ):
        bug(told)
    ok(told)


def colony(rule, setup="", members="", before="", self="halo::Self<Cell> self"):
    """600 cells in a cube of 20. The observable `total` is the sum of their field `value`, after `rule`."""
    return model(
        """#include <halo/%s.hpp>
struct Cell { double value = 0; HALO_VISIBLE(value) };
%s
struct Colony {
  halo::Observable total;
  %s
  void setup(halo::World& world) {
    world.size = {20, 20, 20};
    total = world.sum("total");
    %s
  }
  void populate(halo::Plot& plot) const {
    for (auto n = plot.share(600); n > 0; --n) plot.add(Cell{}, plot.random_position());
  }
  void step(%s) const {
    %s
    self.observe(total, self->value);
  }
};
HALO_MODEL(Colony, Cell)
"""
        % ("lanes" if "lanes" in self else "halo", before, members, setup, self, rule)
    )


def must_run(source, steps):
    """Ends the script. For a sound model, which both commands must finish alike."""
    wanted, got = reference(source, steps), run(source, steps)
    if wanted.code is None or got.code is None:
        no_case("a command did not end")
    if wanted.code != 0 or got.code != 0 or wanted.digest != got.digest:
        bug(
            f"the run of a sound model gave {got}; the reference "
            + (str(wanted) if wanted.code != got.code or got.code == 0 else "too")
        )
    ok(f"the run and the reference gave {got}")


def compilers_must_agree(source, steps):
    """Ends the script."""
    if not (shutil.which("g++") and shutil.which("clang++")):
        no_case("it needs both g++ and clang++")
    gcc, clang = (run(source, steps, HALO_CXX=compiler) for compiler in ("g++", "clang++"))
    told = f"g++ gave {gcc} and clang++ {clang}"
    if gcc.code != 0 or clang.code != 0:
        no_case(told)
    (ok if gcc.digest == clang.digest else bug)(told)


def build_project(lines, compiler):
    """Builds model.cpp as colony.so, in a CMake project that ends with `lines`. Returns the error, if any."""
    (FOLDER / "CMakeLists.txt").write_text(f"""
cmake_minimum_required(VERSION 3.25)
project(colony CXX)
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
find_package(halo REQUIRED)
halo_add_model(colony model.cpp {FOLDER})
{lines}
""")
    for arguments in (
        ["--install", Path(HALO).resolve().parents[1], "--prefix", "installed"],
        ["-S.", "-Bout", f"-DCMAKE_PREFIX_PATH={FOLDER}/installed", f"-DCMAKE_CXX_COMPILER={compiler}"],
        ["--build", "out"],
    ):
        done = subprocess.run(["cmake", *arguments], cwd=FOLDER, capture_output=True, text=True, timeout=280)
        if done.returncode != 0:
            error = f"cmake {arguments[0]} fails: " + " ".join(done.stderr.split())[:300]
            return error if arguments[0] == "--build" else no_case(error)
    return None
