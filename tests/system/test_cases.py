"""Plays each script of tests/cases, whose README says what they are."""

import contextlib
import fcntl
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest

from harness import BUILD, HALO, ROOT
from known_bugs import expect, known_bug
from networks import needs_root
from release_bundles import DESCRIBED_RELEASES, RELEASES

CASES = ROOT / "tests/cases"
SCRIPTS = {f"{path.parent.name}/{path.stem}": path for path in sorted(CASES.glob("*/[!_]*.py"))}
TABLE = tomllib.loads((CASES / "cases.toml").read_text())
OPEN = {name: kind for kind, names in TABLE["open"].items() for name in names}
IN_NAMESPACES = (
    "cluster/",
    "installed/",
    "jobs/",
    "limits/",
    "machines/",
    "operator/",
    "record/",
    "reports/",
)
RELEASE_BUILDS = Path(os.environ.get("HALO_RELEASES", BUILD / "releases"))
PATIENCE_S = 850


def needs_releases(name):
    return re.search(r"\brelease\(|HALO_RELEASES", SCRIPTS[name].read_text()) is not None


def marked(name):
    marks = [needs_root] if name.startswith(IN_NAMESPACES) else []
    if name in OPEN:
        marks.append(known_bug(OPEN[name], race=name in TABLE["races"]))
    if name in TABLE["long"] or needs_releases(name):
        marks += [pytest.mark.long, pytest.mark.timeout(7200)]
    return pytest.param(name, marks=marks)


def build_releases():
    """From the repository's history."""
    RELEASE_BUILDS.mkdir(exist_ok=True)
    with (RELEASE_BUILDS / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        for folder in (RELEASE_BUILDS / release for release in [*RELEASES, *DESCRIBED_RELEASES]):
            if not (folder / "build/bin/halo").exists():
                shutil.rmtree(folder, ignore_errors=True)
                subprocess.run(["git", "clone", "--quiet", "--no-checkout", ROOT, folder], check=True)
                subprocess.run(["git", "checkout", "--quiet", folder.name], cwd=folder, check=True)
                subprocess.run(["scripts/build"], cwd=folder, check=True)


def play(name):
    """The script's exit code, and all that it printed."""
    with (
        tempfile.TemporaryDirectory(prefix="case-", ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+", errors="replace") as log,
    ):
        os.chmod(folder, 0o1777)  # some scripts act as another user
        process = subprocess.Popen(
            [sys.executable, "-B", SCRIPTS[name]],
            cwd=folder,
            env=os.environ | {"HALO": str(HALO), "HALO_RELEASES": str(RELEASE_BUILDS), "TMPDIR": folder},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        try:
            process.wait(PATIENCE_S)
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
        log.seek(0)
        return process.returncode, log.read()


@pytest.mark.parametrize("name", map(marked, SCRIPTS))
def test_case(name):
    if needs_releases(name):
        build_releases()
    code, printed = play(name)
    # Python exits with 1 after an exception too.
    expect(code != 1 or not re.search("^BUG: ", printed, re.MULTILINE), printed)
    assert code == 0 and re.search("^ok: ", printed, re.MULTILINE), printed


def test_the_table_names_scripts_and_known_issues():
    assert {*OPEN, *TABLE["long"], *TABLE["races"]} <= SCRIPTS.keys()
    kinds = re.findall(r"^### (.*)", (ROOT / "docs/known-issues.md").read_text(), re.MULTILINE)
    assert TABLE["open"].keys() <= set(kinds)
