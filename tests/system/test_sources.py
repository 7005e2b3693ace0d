"""What neither the compiler nor the linker would notice."""

import os
import re
import shutil
import subprocess
from collections import defaultdict

import pytest

from harness import ROOT

DEFINITION = re.compile(r"(?:struct|class|message|enum class|enum) (\w+)( final)?( :.*)? \{")


def types_defined_in(file):
    """With their namespaces, unless one of those has no name."""
    namespaces = []
    for line in file.read_text().splitlines():
        if opened := re.match(r"namespace ?([\w:]*) \{|package ([\w.]+);", line):
            namespaces.append((opened[2] or opened[1]).replace(".", "::"))
        elif line.startswith("}  // namespace"):
            namespaces.pop()
        elif "" not in namespaces and (defined := DEFINITION.match(line)):
            yield "::".join([*namespaces, defined[1]])


def test_no_two_types_share_a_name():
    """The linker would keep one std::vector of them, and use it for both."""
    places = defaultdict(set)
    for folder in ("src", "include"):
        for file in (ROOT / folder).rglob("*"):
            if file.suffix in (".hpp", ".cpp", ".proto"):
                for name in types_defined_in(file):
                    places[name].add(file)
    assert "halo::Layout" in places
    assert {name: files for name, files in places.items() if len(files) > 1} == {}


def test_the_coordinator_reaches_the_checkpoint_store_only_by_orders():
    """The store belongs to the node's loop, and the coordinator has another thread: see Services::order."""
    files = list((ROOT / "src/cluster/coordinator").rglob("*.?pp"))
    assert files
    assert [file.name for file in files if re.search(r"\.checkpoint_store\b", file.read_text())] == []


@pytest.mark.parametrize(
    "patch", sorted((ROOT / "tests/planted").glob("*.patch")), ids=lambda path: path.stem
)
def test_a_planted_bug_still_applies(patch):
    """They are seldom tried, so one that had gone stale would be found late."""
    subprocess.run(["patch", "--dry-run", "--forward", "--batch", "-p1", "-d", ROOT, "-i", patch], check=True)


@pytest.mark.parametrize("patch", sorted((ROOT / "journal").rglob("*.patch")), ids=lambda path: path.stem)
def test_an_experiment_applies_to_the_commit_that_it_names(patch, tmp_path):
    named = re.match(r"Applies to ([0-9a-f]{7,})(?:, after (\S+\.patch))?", patch.read_text())
    assert named, "begin the patch with 'Applies to COMMIT.'"

    def git(*words, check=True):
        env = os.environ | {"GIT_INDEX_FILE": str(tmp_path / "index")}
        return subprocess.run(["git", "-C", ROOT, *words], env=env, check=check)

    if not shutil.which("git") or git("cat-file", "-e", "02fc94b", check=False).returncode != 0:
        pytest.skip("this copy of the sources has no history")
    git("read-tree", named[1])
    if named[2]:
        git("apply", "--cached", patch.with_name(named[2]))
    git("apply", "--cached", "--check", patch)
