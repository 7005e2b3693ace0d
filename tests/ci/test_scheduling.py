"""scripts/ci must run every test once, and pass nothing that has failed."""

import json
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
sys.path.append(str(ROOT / "scripts/ci"))

import tidy  # noqa: E402
from batches import PART, Suites, batches_of  # noqa: E402
from durations import Cost, History  # noqa: E402
from scheduler import Job, Pace, Scheduler  # noqa: E402

TESTS = """
import pytest

@pytest.mark.parametrize("word", ["a::b", "[c] d", "e\\nf", *map(str, range(20))])
def test_passes(word):
    pass

def test_fails():
    assert 6 * 7 == 43
"""


def schedule(cores, jobs):
    """In a process of its own, since the scheduler waits for any child."""
    with ProcessPoolExecutor(1) as pool:
        return pool.submit(results_of, cores, jobs).result()


def results_of(cores, jobs):
    results = Scheduler(cores).run(jobs() if callable(jobs) else jobs)
    return [(r.job.name, r.code, r.output, r.began_s, r.ended_s, r.job.report) for r in results]


def most_at_once(results):
    return max(sum(r[3] <= other[3] < r[4] for r in results) for other in results)


def test_the_longest_begins_first_and_no_narrow_job_passes_a_wide_one():
    jobs = [Job("s", "c", ["true"], 1), Job("s", "a", ["true"], 3), Job("s", "b", ["true"], 2, cores=99)]
    results = schedule(4, jobs)
    assert [result[0] for result in results] == ["a", "b", "c"] and most_at_once(results) == 1


@pytest.mark.parametrize(("cores", "at_once"), [(1, 6), (0.5, 12)])
def test_jobs_of_real_time_leave_cores_spare_and_wait_for_no_other_kind(cores, at_once):
    wide = Job("s", "wide", ["true"], 9, cores=99)
    results = schedule(8, [wide, *[Job("s", "real", ["true"], 1, cores, Pace.REAL_TIME)] * 20])
    assert most_at_once([result for result in results if result[0] == "real"]) == at_once
    assert most_at_once(results) == at_once + 1


def test_only_jobs_that_give_way_lose_priority():
    jobs = [Job("s", pace.name, ["nice"], pace=pace, niceness=1) for pace in Pace]
    own = int(subprocess.check_output(["nice"]))
    niceness = {result[0]: int(result[2]) for result in schedule(2, jobs)}
    assert niceness == {"REAL_TIME": own, "GIVING_WAY": min(own + 1, 19)}


def tree_with_failures():
    return [
        Job("s", "fails", ["false"], then=lambda: [Job("s", "never", ["true"])]),
        Job("s", "missing", ["no-such-program"]),
        Job("s", "cannot list", ["true"], then=lambda: [1 / 0]),
        Job("s", "passes", ["true"], then=lambda: [Job("s", "follows", ["true"])]),
    ]


def test_a_failure_ends_only_its_own_branch():
    codes = {result[0]: result[1] for result in schedule(2, tree_with_failures)}
    assert codes == {"fails": 1, "missing": 127, "cannot list": 1, "passes": 0, "follows": 0}


def test_batches_have_each_test_once_and_a_slow_one_alone(tmp_path):
    tests = [(f"file_{number // 30}.py::test_{number}", number % 3 == 0) for number in range(100)]
    history = History()
    history.note("system", tests[7][0], Cost(300, 3))
    history.note("system", "gone.py::test", Cost(1, 1))
    history.save(tmp_path / "times")
    batches = list(batches_of(tests, "system", History(tmp_path / "times", tmp_path / "absent")))
    assert sorted(name for batch in batches for name in batch.names) == sorted(name for name, _ in tests)
    slowest = max(batches, key=lambda batch: batch.seconds)
    assert slowest.names == [tests[7][0]] and slowest.cores() == 0.75


def suite_in_this_folder():
    return [Suites(History(), Path.cwd() / "scratch").job("s", sys.executable, [], {})]


def test_a_suite_runs_whole_and_shows_its_failure(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in ("test_one.py", "test_two.py"):
        Path(name).write_text(TESTS)
    _, *results = schedule(2, suite_in_this_folder)
    reports = [json.loads(line) for result in results for line in Path(result[5]).read_text().splitlines()]
    assert len(results) > 2 and len(reports) == len({report[0] for report in reports}) == 48
    failed = {report[0] for report in reports if report[1] != "passed"}
    assert failed == {"test_one.py::test_fails", "test_two.py::test_fails"}
    assert ["== 43" in result[2] for result in results if result[1] != 0] == [True, True]


def test_a_listed_test_that_does_not_run_fails_its_batch(tmp_path):
    (tmp_path / "test_one.py").write_text(TESTS)
    (tmp_path / "list").write_text(json.dumps(["test_one.py::test_passes[0]", "test_one.py::test_gone"]))
    done = subprocess.run([sys.executable, PART, "run", "list", "report"], cwd=tmp_path, capture_output=True)
    assert done.returncode == 1 and b"did not run: test_one.py::test_gone" in done.stdout


@pytest.mark.parametrize(
    ("file", "flaw", "check"),
    [
        ("b.cpp", "namespace n {}\nnamespace unused = n;\n", "misc-unused-alias-decls"),
        ("a.cpp", "bool same(int x) { return x == x; }\n", "misc-redundant-expression"),
        ("a.hpp", "int defined_in_a_header = 0;\n", "misc-definitions-in-headers"),
    ],
)
def test_tidy_finds_a_flaw_in_joined_files_that_have_passed_before(
    file, flaw, check, tmp_path, monkeypatch, capfd
):
    monkeypatch.chdir(tmp_path)
    shutil.copy(ROOT / ".clang-tidy", tmp_path)
    for name, text in {"a.hpp": "", "a.cpp": '#include "a.hpp"\n', "b.cpp": "int b();\n"}.items():
        Path(name).write_text(text)
    folder, passed = Path("build"), Path("passed")
    folder.mkdir()
    sources = [str(tmp_path / name) for name in ("a.cpp", "b.cpp")]
    entries = [{"directory": str(tmp_path), "file": s, "command": f"clang++ -o x.o -c {s}"} for s in sources]
    (folder / "compile_commands.json").write_text(json.dumps(entries))
    (unit,) = tidy.units_of(["a.cpp", "b.cpp"], folder).values()
    assert tidy.check(unit, folder, passed) and tidy.check(unit, folder, passed)
    assert len(list(passed.iterdir())) == 1

    before = Path(file).read_text()
    Path(file).write_text(before + flaw.rstrip() + "  // NOLINT\n")
    assert tidy.check(unit, folder, passed)
    Path(file).write_text(before + flaw)
    assert not tidy.check(unit, folder, passed) and not tidy.check(unit, folder, passed)
    printed = capfd.readouterr().out
    assert check in printed and f"{file}:" in printed
