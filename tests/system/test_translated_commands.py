"""A model in Python works wherever a .cpp file does, and a stored run of it needs no Python."""

import os
import re
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pandas as pd
import pytest

import halosim
from halosim import lang
from harness import HALO, ROOT, Scenario, halo, reference, run
from python_models.digests import by_cpython, by_halo, load
from test_notebook import execute
from test_stored_models import earlier  # noqa: F401 (a fixture)

KIND = """from enum import IntEnum
from halosim.lang import Agent, Message, Model, Plot, Record, Visible, World, parameter, u8

class signed(IntEnum):
    default = 0
    größe = 1

class EOF(Record):
    errno: Visible[u8] = 7

class delete(Message):
    new: float

class Zellé(Agent):  # */ ??/ \\
    model: "NULL"
    switch: Visible[signed] = signed.größe
    linux: Visible[EOF]
    α: float
    β: float = 2

    def step(self) -> None:
        for double in self.messages(delete):
            self.α += double.new
        for this in self.neighbours():
            self.send(this, delete(this.linux.errno * self.model.union))
        self.observe(self.model.template)
        self.move_by(self.jitter(0.5))
"""
MODEL = """
class NULL(Model):
    kinds = [Zellé]
    union: float = parameter(0.5, 0, 1, 'a "rate" \\\\ {%s} ??/ µm')

    def setup(self, world: World) -> None:
        world.size = (9, 9, 0)
        self.template = world.count("cells")

    def populate(self, plot: Plot) -> None:
        for _ in range(plot.share(50)):
            plot.add(Zellé(), plot.random_position())
"""
WITHOUT_PYTHON = {"HALO_PYTHON": "/nonexistent"}


@pytest.fixture
def path(run_dir, monkeypatch):
    """Its names are keywords and macros of C++, or are not ASCII, and its lines end as on Windows."""
    monkeypatch.setenv("HALO", str(HALO))
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "python"))
    (path := run_dir.with_name('it\'s a "model".py')).write_text(KIND + MODEL, newline="\r\n")
    return path


def test_a_file_and_its_class_make_one_run_which_keeps_every_name_and_resumes_without_python(path, run_dir):
    module, scenario = load(path), Scenario(path, 4)
    assert run(scenario, run_dir, "--nodes", 2).done["digest"] == by_cpython(module.NULL, scenario)[0]
    again = halosim.run(module.NULL, seed=1, steps=4, dir=run_dir)
    assert again.reused
    cells = again.agents("Zellé", names=True)
    assert {"switch", "linux.errno", "α", "β"} <= set(cells.columns)
    assert set(cells["switch"]) == {"größe"}
    described = halo("describe", path).output
    assert 'a "rate" \\ {%s} ??/ µm' in described and "NULL" in described and "py_" not in described

    expected = [reference(Scenario(path, steps)).done["digest"] for steps in (6, 8)]
    assert halo("resume", run_dir, "--steps", 6, "--json", env=WITHOUT_PYTHON).done["digest"] == expected[0]
    path.write_text(KIND.replace("0.5", "0.25") + MODEL)
    assert str(path) in halo("resume", run_dir, "--steps", 8, code=2).errors
    resumed = halo("resume", run_dir, "--steps", 8, "--stored-model", "--json", env=WITHOUT_PYTHON)
    assert resumed.done["digest"] == expected[1]


def test_a_notebook_runs_a_model_from_its_cells_and_knows_the_run_in_a_later_session(path, run_dir):
    start = f"import halosim\nrun = halosim.run(NULL, seed=1, steps=4, dir={str(run_dir)!r}, progress=False)"
    module = load(path)
    digest, _ = by_cpython(module.NULL, Scenario(path, 4))
    for is_reused in (False, True):
        cells = ["pass"] * is_reused + [KIND, MODEL, start, f"assert run.reused == {is_reused}"]
        assert [each for outputs in execute(*cells) for each in outputs if each.output_type == "error"] == []
    assert halosim.open_run(run_dir).status().saved.digest == digest


def test_an_edit_after_the_import_is_never_taken_for_the_loaded_text(path, monkeypatch):
    monkeypatch.syspath_prepend(path.parent)
    monkeypatch.delitem(sys.modules, "sizes", raising=False)
    (helper := path.with_name("sizes.py")).write_text("def width():\n    return 0.5\n")
    path.write_text("from sizes import width\n" + KIND.replace("jitter(0.5)", "jitter(width())") + MODEL)
    model = load(path).NULL
    before = lang.translate(model)
    path.write_text(path.read_text().replace("share(50)", "share(51)"))
    assert lang.translate(model) == before
    for edited in ("def width():\n    return 0.25\n", "\ndef width():\n    return 0.5\n", "def width(:"):
        helper.write_text(edited)
        with pytest.raises(lang.ModelError, match="sizes.py has been edited since Python loaded `width`"):
            lang.translate(model)


@pytest.mark.parametrize(
    ("text", "environment", "said"),
    [
        (KIND.replace("self.α +=", "self.γ +=") + MODEL, {}, ["line 23\n", "has no field `γ`"]),
        ("print('loading')\nx = (", {}, ["line 2\n", "SyntaxError"]),
        ("print('loading')\nimport halosim\nhalosim.Run, 1 / 0", {}, ["line 3,", "ZeroDivisionError"]),
        (KIND, {}, ["one class that derives from halosim.lang.Model, and it has none"]),
        (KIND + MODEL + MODEL.replace("NULL", "Other"), {}, ["it has NULL, Other"]),
        (KIND + MODEL, WITHOUT_PYTHON, ["set HALO_PYTHON"]),
    ],
    ids=["mistake", "syntax", "exception", "no model", "two models", "no Python"],
)
def test_a_file_that_cannot_be_translated_is_refused(text, environment, said, path):
    path.write_text(text)
    outcome = halo("describe", path, code=2, env={"HALO_PYTHON": sys.executable} | environment)
    assert outcome.output == "" and all(each in outcome.errors for each in said), outcome.errors


def test_an_editor_understands_a_model(path):
    mistakes = KIND.replace("this.linux.errno", "this.linux.erno").replace("self.α +=", "self.γ +=")
    (typed := path.with_name("typed.py")).write_text(
        mistakes.replace("model.union", "model.onion")
        + MODEL.replace("        self.template =", "        world.radius = 'wide'\n        self.template =")
    )
    command = [
        sys.executable,
        "-m",
        "mypy",
        "--strict",
        "--follow-imports=silent",
        "--ignore-missing-imports",
        typed,
    ]
    said = subprocess.run(
        command,
        cwd=path.parent,
        env=os.environ | {"MYPYPATH": str(ROOT / "python")},
        capture_output=True,
        text=True,
    ).stdout
    errors = [line for line in said.splitlines() if ": error:" in line]
    assert len(errors) == 4 and all(map(str.__contains__, errors, ['"γ"', '"erno"', '"onion"', '"str"'])), (
        said
    )


@pytest.fixture
def starter(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    halo("new", path := run_dir.with_name("colony.py"))
    return path


def test_the_starter_serves_every_command_that_takes_a_model(starter, run_dir):
    scenario, module = Scenario(starter, 120, "founders=20"), load(starter)
    expected = reference(scenario).done
    assert expected["agents"] > 20
    halo("plan", starter)
    checked = halo("check", starter, "--steps=5", "--set=growth=0.5", "--other-compiler=g++").output
    assert re.search("CPython +equals the reference in every step", checked)
    run(replace(scenario, steps=60), run_dir)
    halo("verify", run_dir, "--sample")
    branch = halo("reference", starter, "--from", run_dir, "--steps=120", "--json")
    assert branch.done["digest"] == expected["digest"]
    swept = halosim.sweep(module.Colony, seeds=[1], steps=2, parameters={"founders": [3, 5]})
    assert list(swept.agents.sel(step=2).values.flat) == [3, 5]


def test_check_lets_a_rule_print_and_finds_a_global_that_is_not_the_same_each_time(path):
    rule = "print(f'α is {self.α:.1f}'); self.β = LOADS; self.observe("
    counting = "import os\nLOADS = 1 + os.path.exists(__file__ + '.seen')\nopen(__file__ + '.seen', 'w')\n"
    path.write_text(KIND.replace("self.observe(", rule) + MODEL + counting)
    checked = halo("check", path, "--steps=2", "--other-compiler=g++", code=1)
    assert checked.output.count("α is ") == 100 and "print() acts only in `halo check`" in checked.errors
    assert re.search("CPython +first differs from the reference in step 1", checked.output)


def test_check_shows_what_a_failing_rule_prints_and_its_traceback(path):
    rule = "if self.model.steps: print('so far'); raise ValueError(f'β is {self.β}')\n        self.observe("
    path.write_text(KIND.replace("self.observe(", rule) + MODEL)
    checked = halo("check", path, "--steps=4", code=1)
    assert "so far" in checked.output and "ValueError: β is 2.0" in checked.output
    assert "step 2: agent" in checked.errors


def test_nodes_need_no_python(starter, make_cluster, monkeypatch):
    cluster = make_cluster(2)
    monkeypatch.setenv("HALO_PYTHON", WITHOUT_PYTHON["HALO_PYTHON"])
    for node in cluster.nodes:
        node.start()
    monkeypatch.delenv("HALO_PYTHON")
    scenario = Scenario(starter, 10)
    submitted = cluster.ask("submit", *scenario.arguments(), "--nodes=2", "--watch", "--json")
    assert submitted.done["digest"] == reference(scenario).done["digest"]


def test_another_release_builds_the_stored_model_with_no_translator(starter, earlier, run_dir):  # noqa: F811
    expected = reference(Scenario(starter, 4)).done["digest"]
    run(Scenario(starter, 2), run_dir, program=earlier)
    starter.unlink()
    resumed = halo("resume", run_dir, "--steps=4", "--json", env=WITHOUT_PYTHON)
    assert (resumed.done["digest"], resumed.events("warning")) == (expected, [])
    assert "has been built again" in resumed.errors + resumed.output
    assert str(starter) in halo("describe", run_dir, "--sources").output


def test_the_model_of_the_manual_runs_under_cpython_as_translated(path, run_dir):
    path.write_text(re.search(r"```python\n(.*?)```", (ROOT / "docs/python.md").read_text(), re.DOTALL)[1])
    module, scenario = load(path), Scenario(path, 5)
    digest, observed = by_cpython(module.Outbreak, scenario)
    assert by_halo(scenario, "reference") == (digest, observed)
    assert observed["cases"][-1] > observed["cases"][0]


DOSED = """import enum, json, pathlib
from halosim.lang import *
from rates import RATE
SCALE = json.loads(pathlib.Path(__file__).with_name("scale.json").read_text()) * exp(0.0)
class Drug(enum.IntEnum):
    none, taxol = 0, 1
class Dose(Record):
    drug: Drug
    level: int
    is_given: bool
class Cell(Agent):
    drug: Drug
    is_treated: bool
    marks: list[Drug] = [Drug.none] * 2
    def step(self):
        for dose in self.model.doses:
            self.is_treated |= dose.is_given
            self.observe(self.model.total, RATE * SCALE * dose.level * (dose.is_given + dose.drug))
            self.record(self.model.given, dose.copy())
        self.observe(self.model.total, self.model.drug + self.model.mask.at(self.position))
class Dish(Model):
    kinds = [Cell]
    drug: Drug = parameter(Drug.none)
    doses: list[Dose] = parameter([])
    mask: Image = parameter(Image())
    def setup(self, world):
        world.size, self.total, self.given = (9, 9, 9), world.sum("total"), world.table(Dose, "given")
    def populate(self, plot):
        for _ in range(plot.share(9)):
            plot.add(Cell(), plot.random_position())
"""


@pytest.fixture
def dosed(run_dir, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    monkeypatch.syspath_prepend(run_dir.parent)
    monkeypatch.delitem(sys.modules, "rates", raising=False)
    for name, text in {"rates.py": "RATE = 0.5\n", "scale.json": "2.0", "dosed.py": DOSED}.items():
        run_dir.with_name(name).write_text(text)
    return run_dir.with_name("dosed.py")


def test_values_mean_the_same_to_a_run_to_cpython_and_to_the_client(dosed, run_dir):
    module = load(dosed)
    doses = pd.DataFrame({"Drug": list(module.Drug), "level": [2.0, 5.0], "is_given": ["true", "false"]})
    given = {"drug": module.Drug.taxol, "doses": doses, "mask": np.arange(24).reshape(2, 3, 4)}
    ran = halosim.run(module.Dish, seed=1, steps=1, parameters=given, dir=run_dir, threads=1)
    total = lang.interpret(module.Dish, seed=1, steps=1, parameters=given).observed["total"]
    assert list(ran.observables()["total"]) == total
    assert ran.agents()["is_treated"].dtype == ran.arrays()["is_treated"].dtype == bool
    rows = ran.table("given")
    assert list(rows[~rows["is_given"]]["level"]) == [5] * 9
    for wrong in ({"drug": 2}, {"drug": 0.5}, {"doses": doses.assign(is_given="no")}):
        with pytest.raises(halosim.BadInput, match="must be"):
            lang.interpret(module.Dish, seed=1, steps=1, parameters=wrong)
    for column in ("drug", "marks.1"):
        cells = halosim.FirstState({"Cell": pd.DataFrame({"x": [1], "y": 1, "z": 1, column: 2})})
        with pytest.raises(halosim.BadInput, match="is 2, which its enum does not have"):
            halosim.observe(module.Dish, seed=1, steps=1, first_state=cells)
    checked = halosim.check(module.Dish, steps=2, parameters=given)
    assert re.search("CPython +equals the reference in every step", checked)


def test_a_run_knows_all_that_its_python_has_read_and_is_built_again_without_it(dosed, earlier, run_dir):  # noqa: F811
    run(Scenario(dosed, 1), run_dir, program=earlier)
    assert "/include/" not in halo("describe", run_dir, "--sources").output  # an upgrade changes those
    for name in ("rates.py", "scale.json"):
        text = (read := dosed.with_name(name)).read_text()
        read.write_text(text + "\n")
        assert str(read) in halo("resume", run_dir, "--steps=2", code=2).errors
        read.unlink()
    assert "has been built again" in (resumed := halo("resume", run_dir, "--steps=2")).errors + resumed.output


def test_a_branch_cannot_take_a_member_from_an_enum(dosed, run_dir):
    run(Scenario(dosed, 1), run_dir)
    dosed.write_text(DOSED.replace("none, taxol = 0, 1", "none = 0"))
    branch = halo("reference", dosed, "--from", run_dir, "--from-here", "--steps=2", code=2)
    assert "what the values of 'drug' mean" in branch.errors
