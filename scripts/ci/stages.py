"""The jobs of each stage of scripts/test. journal/quick-ci.md has the measurements behind the figures."""

import json
import os
import re
import subprocess
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path

from scheduler import CORES, Job

TOOLS = "build/venv/bin"
ALL = ("format", "unit", "system", "clang", "tidy", "asan", "fuzz", "tsan")
QUICK = ("format", "unit", "sample")
TYPED = ("bench/performance.py", "python/halosim", "scripts/ci", "scripts/site")
# These also run with the packages that users of the wheel get.
PYTHON_TESTS = ("test_labels.py", "test_python*.py", "test_random_round_trips.py", "test_sweeps.py")
LONGEST_TEST_S = 1800
# The last only tells a skipped test from one that has passed.
CTEST_PROPERTIES = {"COST", "ENVIRONMENT", "PROCESSORS", "WORKING_DIRECTORY", "SKIP_REGULAR_EXPRESSION"}
# The unit tests that would end last if they began with the others, and their seconds in a release build.
SLOW_SUITES = {"keeper.Schedules": 120, "solver.Solver/RandomWorlds": 15}
# Tests of real processes keep to real time, so all other work gives way to them.
GIVING_WAY = ("nice", "-n", "10")


def files(pattern: str, *folders: str) -> list[str]:
    return sorted(str(path) for folder in folders for path in Path(folder).rglob(pattern) if path.is_file())


def folder_of(preset: str) -> str:
    return "build" if preset == "release" else f"build-{preset}"


def is_shell_script(path: str) -> bool:
    return re.search(rb"^#.*(env bash|shell=bash|!/bin/sh)", Path(path).read_bytes(), re.M) is not None


class Stages:
    def __init__(self, cores: int, long: bool) -> None:
        self._cores = cores
        self._long = long

    def jobs(self, stages: Sequence[str]) -> Iterable[Job]:
        on_release = [stage for stage in stages if stage in ("unit", "system", "sample")]
        if on_release:
            yield self._build("release", ["all"], 4000, lambda: self._jobs_of(on_release))
        yield from self._jobs_of([stage for stage in stages if stage not in on_release])

    def _jobs_of(self, stages: Sequence[str]) -> Iterable[Job]:
        for stage in stages:
            yield from getattr(self, f"_{stage}")()

    def _build(
        self, preset: str, targets: Sequence[str], seconds: float, then: Callable[[], Iterable[Job]]
    ) -> Job:
        stage = "build" if preset == "release" else preset
        # The longest tests wait for these two. The others keep only about half of their compilers busy.
        is_first = preset in ("release", "asan")
        cores = max(1, self._cores // (2 if is_first else 8))
        compilers = CORES if is_first else str(2 * cores)
        command = [*GIVING_WAY, "scripts/ci/build-preset", preset, compilers, *targets]
        return Job(stage, f"the {preset} build", command, seconds, cores, is_first, then=then)

    def _ctest(self, stage: str, preset: str, leave_out: str = "^$") -> Iterable[Job]:
        listing = [
            "ctest",
            "--test-dir",
            folder_of(preset),
            "--show-only=json-v1",
            "--exclude-regex",
            leave_out,
        ]
        tests = json.loads(subprocess.run(listing, check=True, stdout=subprocess.PIPE).stdout)["tests"]
        if not tests:
            raise RuntimeError(f"ctest finds no tests in {folder_of(preset)}")
        slowness = 1 if preset == "release" else 6
        for test in tests:
            properties = {entry["name"]: entry["value"] for entry in test["properties"]}
            if unknown := properties.keys() - CTEST_PROPERTIES:
                raise RuntimeError(f"{test['name']} has properties that would be ignored: {sorted(unknown)}")
            yield Job(
                stage,
                test["name"],
                [*GIVING_WAY, "timeout", "--foreground", str(LONGEST_TEST_S), *test["command"]],
                slowness * properties.get("COST", SLOW_SUITES.get(test["name"].rpartition(".")[0], 1)),
                properties.get("PROCESSORS", 1),
                environment=dict(entry.split("=", 1) for entry in properties.get("ENVIRONMENT", [])),
                folder=properties["WORKING_DIRECTORY"],
            )

    def _pytest(self, stage: str, preset: str, marks: str, workers: int, seconds: float) -> Job:
        command = [f"{TOOLS}/python", "-m", "pytest", "--quiet", f"--numprocesses={workers}", "-m", marks]
        environment = {"HALO_BUILD": folder_of(preset), "TSAN_OPTIONS": "halt_on_error=1"}
        # They wait for much of their time.
        cores = max(1, workers * 2 // 3)
        return Job(stage, f"real processes, {preset}", command, seconds, cores, environment=environment)

    def _smoke(self, preset: str) -> Job:
        return self._pytest(preset, preset, "smoke", max(1, self._cores // 8), 300)

    def _format(self) -> Iterable[Job]:
        code = files("*.[ch]pp", "bench", "include", "models", "share", "src", "tests")
        scripts = filter(is_shell_script, files("*", ".ci", "bench", "scripts", "share"))
        mypy = [f"{TOOLS}/mypy", "--strict", "--ignore-missing-imports", "--no-error-summary"]
        commands = {
            "clang-format": ["clang-format", "--dry-run", "--Werror", *code],
            "ruff format": [f"{TOOLS}/ruff", "format", "--check", "--quiet", "."],
            "ruff check": [f"{TOOLS}/ruff", "check", "--quiet", "."],
            "shellcheck": ["shellcheck", *scripts],
            "site": [f"{TOOLS}/python", "scripts/site"],
        }
        commands |= {f"mypy {path}": [*mypy, f"--cache-dir=build/mypy/{path}", path] for path in TYPED}
        # They are early since they are the likeliest to fail.
        return [Job("format", name, command, 3000) for name, command in commands.items()]

    def _unit(self) -> Iterable[Job]:
        return self._ctest("unit", "release")

    def _system(self) -> Iterable[Job]:
        yield self._pytest("system", "release", "", max(2, self._cores * 5 // 8), 1500)
        tests = [path for pattern in PYTHON_TESTS for path in files(pattern, "tests/system")]
        command = ["build/newest/bin/python", "-m", "pytest", "--quiet", "--numprocesses=2", *tests]
        yield Job("system", "Python with PyPI's packages", command, 200, 2)

    def _sample(self) -> Iterable[Job]:
        return [self._pytest("sample", "release", "smoke or sample", max(2, self._cores // 3), 1500)]

    def _tidy(self) -> Iterable[Job]:
        def check_each() -> Iterable[Job]:
            for path in files("*.cpp", "models", "src"):
                yield Job("tidy", path, [*GIVING_WAY, "clang-tidy", "--quiet", "-p", "build-tidy", path], 5)

        # It needs the compiler's commands and the generated headers, but nothing compiled.
        protoc = ["protoc", "-Isrc", "--cpp_out=build-tidy/src", *files("*.proto", "src")]
        headers = Job("tidy", "the generated headers", protoc, 3000, then=check_each)
        configure = ["cmake", "--preset", "clang", "-B", "build-tidy", "-DHALO_UNITY=OFF"]
        return [Job("tidy", "the commands", configure, 3000, then=lambda: [headers])]

    def _clang(self) -> Iterable[Job]:
        return [self._build("clang", ["halo", "test_models"], 450, lambda: [self._smoke("clang")])]

    def _asan(self) -> Iterable[Job]:
        # These repeat other schedules with bounded saves, which simulation.streamed_saves has too.
        repeats = "^$" if self._long else r"^simulation\.bounded_saves"
        tests = lambda: [self._smoke("asan"), *self._ctest("asan", "asan", repeats)]  # noqa: E731
        return [self._build("asan", ["all"], 1000, tests)]

    def _tsan(self) -> Iterable[Job]:
        threaded = ["base_test", "platform_test"]

        def tests() -> Iterable[Job]:
            yield self._smoke("tsan")
            for name in threaded:
                command = [f"build-tsan/bin/{name}", "--gtest_brief=1"]
                yield Job("tsan", name, command, 100, environment={"TSAN_OPTIONS": "halt_on_error=1"})

        return [self._build("tsan", ["halo", "test_models", *threaded], 500, tests)]

    def _fuzz(self) -> Iterable[Job]:
        # A short run has a fixed seed, so that it can be repeated. 0 draws one.
        seconds, seed = (600, 0) if self._long else (10, 1)

        def fuzz_each() -> Iterable[Job]:
            for path in files("*_fuzz.cpp", "tests/fuzz"):
                name = os.path.basename(path).removesuffix(".cpp")
                yield Job("fuzz", name, ["scripts/ci/fuzz", name, str(seconds), str(seed)], 10 + seconds)

        return [self._build("fuzz", ["fuzzers"], 400, fuzz_each)]
