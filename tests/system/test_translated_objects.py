"""Classes, containers and NumPy's numbers mean to the translator what they mean to plain Python.

The judge is a process that has imported nothing of halosim, so no mistake can be shared.
"""

import subprocess

import pytest

import halosim
from halosim import lang
from harness import BUILD, HALO, halo
from python_models.digests import load
from python_models.plain_programs import FORMS, Probes, random_forms

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


@pytest.fixture(autouse=True)
def own_halo(monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))


def built(text, folder):
    """By hand and without optimising, which takes a sixth of the time."""
    flags = "-std=c++20 -w -shared -fPIC -fwrapv -fvisibility=hidden -x c++ - -l:libsleef.so.3"
    command = ["g++", f"-I{BUILD}/include", *flags.split(), "-o", folder / "model.so"]
    subprocess.run(command, input=text, text=True, check=True)
    return folder / "model.so"


def results_by_halo(probes, numbers):
    """A function in which the run fails has none."""
    plugin, table, sound = built(probes.translated(numbers), probes.folder), probes.folder / "chosen.csv", []

    def called(chosen, *command, code):
        table.write_text("\n".join(["number", *map(str, chosen), ""]))
        return halo(*command, plugin, f"--set=chosen=@{table}", "--seed=1", "--steps=1", code=code)

    while (outcome := called(numbers, "reference", code=None)).code != 0:
        failed = numbers.index(probes.named_in(outcome.errors))
        sound, numbers = [*sound, *numbers[:failed]], numbers[failed + 1 :]
    called([*sound, *numbers], "run", "--threads=1", "--dir", probes.folder / "run", code=0)
    rows = halosim.open_run(probes.folder / "run").table("results").itertuples()
    return {row.number: [repr(float(row.real)), row.low_bits] for row in rows}


def test_what_the_manual_offers_has_the_value_that_python_gives(tmp_path):
    probes = Probes(FORMS["ACCEPTED"], tmp_path)
    results = results_by_halo(probes, range(len(probes.forms)))
    assert {probes.forms[number]: value for number, value in results.items()} == dict(
        zip(probes.forms, probes.by_python(), strict=True)
    )
    assert len(probes.translated(range(len(probes.forms)))) < 600_000  # no table has become branches


def test_what_would_mean_something_else_is_refused_with_its_line(tmp_path):
    probes = Probes(FORMS["REFUSED"], tmp_path)
    refusals = {form: probes.refusal(number) or "" for number, form in enumerate(probes.forms)}
    assert {form: said for form, said in refusals.items() if 'probes.py", line' not in said} == {}
    assert not any("cannot be translated" in said for said in refusals.values())


@pytest.mark.parametrize("seed", [1, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(2, 42))])
def test_a_random_function_has_pythons_value_or_is_refused_or_fails(seed, tmp_path):
    probes = Probes(random_forms(seed, 400), tmp_path)
    accepted = [number for number in range(len(probes.forms)) if not probes.refusal(number)]
    results, expected = results_by_halo(probes, accepted), probes.by_python()
    assert len(results) > 150
    assert {probes.forms[n]: (got, expected[n]) for n, got in results.items() if got != expected[n]} == {}


CLASSES = """from __future__ import annotations
import abc
import numpy as np
HALF, PERIOD = np.float64(0.001), np.int64(7)
class Living(Agent, abc.ABC):
    HOURS = 24.0
    hours: Visible[float] = 0.0
    @classmethod
    def cycle_hours(cls): return cls.HOURS
    @abc.abstractmethod
    def step(self): ...
class Dot(Living):
    HOURS = 8.0
    def step(self):
        self.hours = super().cycle_hours() + 2 * self.cycle_hours() + 4 * Living.cycle_hours()
        self.observe(self.model.total, self.hours)
        EXTRA
class Dish(Model):
    kinds = [Dot]
    def setup(self, world):
        world.size, self.total = (4, 4, 4), world.sum("total")
    def populate(self, plot):
        for _ in range(plot.share(PERIOD * 9)):
            plot.add(Dot(), plot.random_position())
"""


def test_inherited_methods_and_numpys_numbers_given_to_halo_act_as_in_python(tmp_path):
    extra = """self.observe(self.model.total, self.every_staggered(PERIOD) + self.pick(PERIOD))
        _, made = integrate([1, 0], 99, lambda y: [-9 * y[0], 1 / (1 + HALF / y[0]) - y[1] / 99])
        self.observe(self.model.total, made)"""
    text = CLASSES.replace("import abc", "import abc\nfrom halosim.lang import *").replace("EXTRA", extra)
    (path := tmp_path / "dish.py").write_text(text)
    model = load(path).Dish
    run = lang.interpret(model, seed=1, steps=1)
    assert run.agents[0].fields.hours == 8 + 2 * 8 + 4 * 24
    observed = halosim.observe(built(lang.translate(model).cpp, tmp_path), seed=1, steps=1, threads=1)
    assert observed["total"].iloc[0] == run.observed["total"][0]
