"""The README's model and commands work as they are written, and no document has a dead link."""

import os
import re
import shlex
import subprocess
import sys

from harness import HALO, ROOT, halo


def test_the_readmes_model_runs_as_shown(tmp_path):
    text = (ROOT / "README.md").read_text()
    model, script = re.findall(r"```python\n(.*?)```", text, re.DOTALL)
    (tmp_path / "outbreak.py").write_text(model)
    commands = [shlex.split(line) for line in re.findall(r"^    halo (.*outbreak.*)", text, re.MULTILINE)]
    printed = {command[0]: halo(*command, cwd=tmp_path).output for command in commands}
    digest = re.search(r"digest (\w+)", printed["reference"])[1]
    assert digest in printed["run"]
    assert "Done: step 400" in printed["resume"]

    environment = os.environ | {"HALO": str(HALO), "PYTHONPATH": str(ROOT / "python")}
    shown = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=environment, text=True)
    assert float(shown.split()[0]) > 20
    assert "infected" in shown


def test_the_recipes_run_as_shown(tmp_path):
    script = "\n".join(re.findall(r"```python\n(.*?)```", (ROOT / "docs/recipes.md").read_text(), re.DOTALL))
    script += "print(*arms.infected.sel(step=80).values.flat)"
    environment = os.environ | {"HALO": str(HALO), "PYTHONPATH": str(ROOT / "python")}
    shown = subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, env=environment, text=True)
    assert "The best rate is 0.4\n" in shown
    control, masks = map(float, shown.splitlines()[-1].split())
    assert control > 2 * masks
    assert (tmp_path / "people.vtkhdf").exists()


def test_every_promise_links_to_checks_that_exist():
    text = (ROOT / "docs/promises.md").read_text()
    promises = re.findall(r"^- \*\*P(\d+)\*\* .*\n  \*Checked by\* (.*)", text, re.MULTILINE)
    assert len(promises) == text.count("- **P") >= 100
    assert sorted(int(number) for number, _ in promises) == list(range(1, len(promises) + 1))
    sources = [*(ROOT / "tests/unit").rglob("*.cpp"), ROOT / "tests/promises/promises.py"]
    definition = re.compile(r"^(?:TEST\w*\(|def )(\w+)(?:, (\w+))?", re.MULTILINE)
    tests = [test for file in sources for test in definition.findall(file.read_text())]
    known = {name for suite, case in tests for name in (suite, f"{suite}.{case}")}
    for path in (ROOT / "tests").rglob("*"):
        known |= {path.name, str(path.relative_to(ROOT))}
    assert {name for _, checks in promises for name in re.findall(r"`(.+?)`", checks)} - known == set()


def test_links_between_documents_lead_somewhere():
    folders = ("bench", "docs", "journal", "models", "python")
    documents = [*ROOT.glob("*.md"), *(file for folder in folders for file in (ROOT / folder).rglob("*.md"))]
    dead = []
    for document in documents:
        prose = re.sub(r"```.*?```|`[^`\n]*`", "", document.read_text(), flags=re.DOTALL)
        targets = re.findall(r"\]\((?!https?:)([^)#\s]+)[^)\s]*\)", prose)
        dead += [f"{document}: {target}" for target in targets if not (document.parent / target).exists()]
    assert dead == []
