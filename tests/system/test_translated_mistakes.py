"""A model in Python is refused, or fails, with its own line and what to write."""

import re
import sys

import pytest

from halosim import lang
from harness import HALO, Scenario, run
from python_models.digests import load

MODEL = """import enum, functools, math, random, time
import numpy as np
from halosim.lang import *
LOG, WEIGHTS, SINGLES, NAMES = [], np.ones(3), np.ones(3, 'f4'), {{1: 2}}
COUNT = np.int64(3)
class Fate(enum.IntEnum):
    alive = 0
    def __bool__(self): return True
class Part(Record):
    mark: u8 = 1
class Cell(Agent):
    is_big = functools.cached_property(lambda self: False)
    size: Visible[float] = 1
    age: u8 = 250
    weight: f32
    wide: int = 3
    genes: list[f32] = [0] * 3
    part: Part
    mother: Link["Cell"]
    {kind}
    def step(self):
        {rule}
class Dish(Model):
    kinds = [Cell]
    case: int = parameter(0, 0, 99)
    {model}
    def setup(self, world):
        world.size = (9, 9, 9)
        {setup}
    def populate(self, plot):
        for _ in range(plot.share(900)):
            plot.add(Cell(), plot.random_position())
"""
# The mistake is on the last line, or on the one that ends with #.
IN_RULES = {
    "self.size = random.random()": "draw with self.uniform()",
    "self.size = random.gauss(0, 1)": "draw with self.uniform()",
    "self.size = np.random.rand()": "a model cannot call rand()",
    "self.size = np.exp(self.size)": "the functions of halosim.lang",
    "self.size = SINGLES[0]": "with float() or .tolist()",
    "x = WEIGHTS * 2": "does not take an array",
    "x = 1 == WEIGHTS": "cannot be compared",
    "x = 2**63 + (COUNT + self.age)": "its ints end at 2**63",
    "x = NAMES.get([1])": "and not a list",
    "x = WEIGHTS[[0]]": "one int for each of its dimensions",
    "x = self.weight in WEIGHTS": "make the array a tuple",
    "x = self.weight * (WEIGHTS[0] > self.size)": "write int(x)",
    "x = round(COUNT + self.age)": "write int(x)",
    "self.size = self.__rate": "one underscore",
    "x = self.size in range(10**9)": "there are too many",
    "x = self.age in [*range(15000)] or self.wide in [*range(15000)]": "there are too many",
    "if WEIGHTS: pass": "is no condition",
    "x = (WEIGHTS[0] > self.size) + (WEIGHTS[1] > self.size)": "write int(x)",
    "self.size = time.time()": "a model cannot call time()",
    "self.size = hash(self.age)": "a model cannot call hash()",
    "LOG.append(self.size)": "cannot change",
    "LOG[0] = 1": "keep it in a field",
    "global LOG": "use a field",
    "self.model.case += 1": "only setup may change the model",
    "self.size = self.model.rate": "make it a parameter",
    "self.size = math.exp(self.size)": "take the function of that name from halosim.lang",
    "self.size = self.size ** 2": "write x * x",
    "self.sise = 2": "has no field `sise`",
    "self.age = self.size": "write int(x) or round(x)",
    "self.age = 1 << self.age": "by a constant",
    "self.step()": "cannot call itself",
    "NAMES[1] = 3": "make it whole",
    "x = NAMES[2]": "KeyError: 2",
    "x = {self.age: 2}": "keys must be constants",
    "x = NAMES[self.size]": "only ints and enums",
    "integrate(self.genes, 1, lambda y: y)": "store that",
    "x = integrate([1], 1, lambda y: [self.uniform()])": "may only compute",
    "x = integrate([1], 1, lambda y: [1, 2])": "give as many rates",
    "x = integrate([1], 1, lambda y: y, bounds=[0, 1])": "no fixed number of items",
    "cell.divide(self)": "needs the field `body: cell.Body`",
    "cell.divide(Cell())": "that halo has given this call",
    "cell.start_apoptosis(cell.Death(), cell.Body())": "must be a field of the agent",
    "x = cell.Oxygen(thickness=2)": "takes only",
    "x = self.genes[1:]": "no slices",
    "x = self.genes[3]": "only 3 items",
    "x = 1 / 0": "ZeroDivisionError",
    "x = [1] == (1,)": "cannot be compared",
    "x = [1]; x += [2]": "cannot grow",
    "x = enumerate(self.genes)": "directly after `for ... in`",
    "x = (g for g in self.genes)": "directly inside any()",
    "x = [g for g in self.genes if g]": "fixed length",
    "x = self.size in (self.size, 1)": "write a == b or a == c",
    "x = self.age is 3": "use ==",
    "x = -max(self.size, 0)": "such as 0.0",
    "try: pass #\n        finally: pass": "test for the case",
    "for _ in range(self.age): pass #\n        else: pass": "cannot have an `else`",
    "for other in self.neighbours(): other.size = 0": "send it a message",
    "for other in self.neighbours(): self.age = other.age": "declare it as Visible",
    "self.neighbours()[0].die()": "whose rule is running",
    "Cell().chance(0.5)": "whose rule is running",
    "self.size = self.distance": "only a neighbour has `distance`",
    "self.size = sum(other.size for other in self.neighbours())": "use math.fsum()",
    "self.size = self.weight if self.age else 0.0": "as in float(x) or f32(0)",
    "if self.age: x = 1\n        self.age = x": "`x` has no value on some path",
    "c = Cell(); c.genes, self.genes = self.genes, c.genes": "would not swap",
    "self.follow(self.id)": "use find()",
    "if self.is_big: pass": "plain method or property",
    "x = Fate.alive": "cannot have __bool__",
    "self.move_by(1)": "a Vec3 is needed",
    "self.chance()": "missing a required argument",
    "self.size = self.uniform(5)": "both ends",
    "self.position.x = 3": "make a new one",
    "self.size = None": "a number is needed here, and not None",
    "self.size = round(self.size, 2)": "round() does not take these arguments",
    "old = self.genes; self.genes = [1, 2, 3]; self.weight = old[0]": "first take a copy",
    "c = Cell(); old = c.genes; c.genes = self.genes; old[0] = 1": "first take a copy",
    "for g in self.genes: self.genes = [g, 1, 2]": "first take a copy",
    "old = self.part; self.part = Part(2); self.age = old.mark": "first take a copy",
    "g = self.genes\n        for _ in range(self.age): self.genes = [g[0] + 1, 2, 3]": "first take a copy",
    "g = self.genes\n        if self.age: g = self.genes; self.genes = [1, 2, 3]\n        x = g[0]": "a copy",
    "self.die": "add ()",
    "self.position += Vec3(1)": "self.move_by(offset)",
    "self.wide = 2**self.age": "multiply in a loop",
    "x = math.radians(self.size)": "write its formula out",
    "x = sorted(self.genes)": "use min() or max()",
    "x = [0] * self.model.case": "not a parameter",
    "first, *rest = self.genes": "give each value a name",
    "x = 'old' if self.age else 'young'": "use an IntEnum",
    "x = max(self.neighbours(), key=lambda other: (other.size, 1))": "a key that is one number",
    "x = self.neighbours()[0] == self.neighbours()[1]": "compare their ids",
}
REFUSED = [
    *(("rule", mistake, advice) for mistake, advice in IN_RULES.items()),
    ("kind", "name: str = 'a'", "a field must be"),
    ("kind", "ages: list[int]", "takes its length from its default"),
    ("kind", "level: u8 = 256", "a default of its type"),
    ("kind", "position: Vec3", "halo uses the name `position`"),
    ("kind", "def uniform(self): return 0.5", "halo uses the name `uniform`"),
    ("kind", "def __init__(self): pass", "cannot have __init__"),
    ("kind", "host: Link['Mouse']", "kinds that the model lists: Cell"),
    ("kind", "fate: enum.Enum('Fate', 'a b')", "derive Fate from enum.IntEnum"),
    ("kind", "fate: Fate", "cannot have __bool__"),
    ("kind", "fate: enum.IntEnum('Fate', 'a b')", "no member of Fate is 0"),
    ("kind", "layer: enum.IntEnum('Layer', ['1', '2/3'], start=0)", "would be read as a value"),
    ("kind", "partner: 'Cell'", 'write Link["Cell"]'),
    ("kind", "flag: bool = property(lambda self: False)", "a method or a property too"),
    ("model", "rate: float = parameter(0.1, 0, None)", "leave an end out"),
    ("model", "flag: bool = parameter(True, 'its help')", "leave an end out"),
    ("model", "salt: u64 = parameter(2**53 + 1)", "make this a constant"),
    ("setup", "self.__rate = 1", "one underscore"),
    ("model", "rate = parameter(0.5)", "annotate this parameter"),
    ("model", "rate: float = parameter(2, 0, 1)", "within its range"),
    ("model", "def step(self): pass", "only the `step` of each agent"),
    ("setup", "world.grid(name='g', initial=1.0)", "lambda at: 1.0"),
    ("setup", "x = world.count('cells') + 1", "world.reading(observable, lag)"),
    ("setup", "world.raduis = 2", "no setting `raduis`"),
    ("setup", "self.rate = 0.5; self.rate = 1", "has held another type"),
    ("setup", "if self.case: self.rate = 0.5\n        world.radius = self.rate", "on some path"),
    ("setup", "k = 1; world.grid(name='g', initial=lambda at: k); k = 2", "later value of `k`"),
    ("setup", "world.grid(name='g', initial=lambda at: world.radius)", "only setup itself"),
    ("setup", "world.count(self.steps)", "only a rule"),
    ("setup", "cell.Oxygen().setup(world, 1, 1)", "store that"),
    ("setup", "x = cell.Mechanics().add(world, Cell, Cell, cell.Contact())", "`radius: Visible[f32]`"),
    ("kind", "cues: cell.Cues", "cannot be a field"),
    ("model", "mask: Image = parameter(Image(WEIGHTS))", "default is Image()"),
]


def written(path, **parts):
    path.write_text(MODEL.format(**{"kind": "", "rule": "pass", "model": "", "setup": "", **parts}))
    return path


@pytest.mark.filterwarnings("ignore::SyntaxWarning")
@pytest.mark.parametrize(("part", "mistake", "advice"), REFUSED, ids=[each[1] for each in REFUSED])
def test_a_mistake_is_refused_with_its_line_and_advice(part, mistake, advice, tmp_path):
    path = written(tmp_path / "dish.py", **{part: mistake})
    line = MODEL[: MODEL.index(f"{{{part}}}")].count("\n") + 1 + mistake.partition("#")[0].count("\n")
    with pytest.raises(lang.ModelError) as refusal:
        lang.translate(load(path).Dish)
    *_, place, text, problem = str(refusal.value).splitlines()
    assert (place, text.strip()) == (
        f'File "{path}", line {line}',
        path.read_text().splitlines()[line - 1].strip(),
    )
    assert advice in problem


@pytest.mark.parametrize(
    "parts",
    [
        {"rule": "self.neighbours(Cell)"},
        {"rule": "self.neighbours()"},
        {"rule": "self.find(Cell, self.id)"},
        {"rule": "self.messages(Call); self.send(self.neighbours(Stem)[0], Shout())"},
        {"setup": "world.subpopulation(Cell, lambda other: True)"},
        {"setup": "world.add_term(world.pair_sum(), Stem, Cell, lambda me, other: 1)"},
    ],
    ids=str,
)
def test_a_search_that_would_miss_a_derived_class_is_refused(parts, tmp_path):
    path = written(tmp_path / "dish.py", **parts)
    derived = "class Stem(Cell): pass\nclass Call(Message): pass\nclass Shout(Call): pass\n"
    path.write_text(path.read_text() + derived + "Dish.kinds = [Cell, Stem]\n")
    with pytest.raises(
        lang.ModelError, match=r"line \d+\n.*\n\w+ derives from \w+, but this would find only"
    ):
        lang.translate(load(path).Dish)


def test_fields_and_settings_hold_what_was_declared(tmp_path):
    kind = "health: enum.IntEnum('Health', {'ill': 1, 'well': 0})"
    module = load(written(tmp_path / "dish.py", kind=kind))
    assert module.Cell().health.name == "well"
    assert re.search(r"py_health = py_Health\(int32_t\{0\}\)", lang.translate(module.Dish).cpp)

    class Arm(lang.Record):
        model: int = 0

    assert Arm(model=2).model == 2
    assert repr((lang.cell.Contact(adhesion=0.5).adhesion, lang.cell.Phase(3).minutes)) == "(f32(0.5), 3.0)"


def test_a_model_in_a_file_of_tests_may_assert():
    class Dot(lang.Agent):
        size: float = 1.0

        def step(self):
            assert self.size > 0

    class Dish(lang.Model):
        kinds = [Dot]

    assert "AssertionError: self.size > 0" in lang.translate(Dish).cpp


def test_under_cpython_a_name_keeps_the_list_that_was_replaced(tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    rule = "old = self.genes; self.genes = [5, 6, 7]; self.weight = self.genes[0] - old[0]"
    dish = load(written(tmp_path / "dish.py", rule=rule)).Dish
    assert lang.interpret(dish, seed=1, steps=1).agents[0].fields.weight == 5


def test_a_class_that_is_changed_between_two_runs_is_read_again(tmp_path, monkeypatch):
    monkeypatch.setenv("HALO", str(HALO))
    module = load(written(tmp_path / "dish.py", rule="self.wide += self.model.case"))
    lang.translate(module.Dish)
    module.Cell.wide, module.Dish.case = 12345, lang.parameter(54321)
    assert all(number in lang.translate(module.Dish).cpp for number in ("12345", "54321"))
    module.Cell.wide, module.Dish.case = 100, 4
    assert lang.interpret(module.Dish, seed=1, steps=1).agents[0].fields.wide == 104


def test_a_kind_that_is_defined_again_asks_for_the_model_again(tmp_path):
    first, second = (load(written(tmp_path / name)) for name in ("first.py", "second.py"))
    first.Cell = second.Cell
    with pytest.raises(lang.ModelError, match="run the model's definition again"):
        lang.translate(first.Dish)


# What the run says. CPython fails too.
FAILING = {
    "self.age += 2": "OverflowError: this must be from 0 to 255",
    "self.size = 1 / (self.age - 250)": "ZeroDivisionError",
    "self.wide = self.wide // (self.age - 250)": "ZeroDivisionError",
    "self.weight = self.weight / self.weight": "ZeroDivisionError",
    "self.move_by(self.position / self.weight)": "ZeroDivisionError",
    "self.wide *= self.wide": "OverflowError: an int needs over 64 bits",
    "self.wide = int(self.size * 1e300)": "OverflowError",
    "self.size = sqrt(-self.size)": "ValueError: the square root of a negative number",
    "self.weight = self.genes[self.wide]": "IndexError",
    "self.size = self.follow(self.mother).size": "AttributeError: None has no `size`",
    "self.wide = min(k for k in range(self.age - 250))": "ValueError: there is nothing to choose from",
    "self.neighbours(within=5)": "it asked for a range of 5",
    "self.size = self.neighbours()[99].size": "it read neighbour 99",
    "self.pick(self.age - 250)": "pick(0) has nothing to pick from",
    "assert self.model.steps < 2, 'too \"late\" {é}'": 'AssertionError: too "late" {é}',
    "self.size = NAMES[self.age]": "KeyError",
    "self.size = 1 + (self.size if self.age < 9 else None)": "TypeError: this is None",
    "self.size, = integrate([1], 1, lambda y: [1 / (self.age - 250)])": "integrate cannot follow",
    "raise KeyError('no such cell')": "KeyError: no such cell",
}


def test_a_rule_that_fails_on_a_node_names_its_line(run_dir, monkeypatch):
    monkeypatch.setenv("HALO_PYTHON", sys.executable)
    monkeypatch.setenv("HALO", str(HALO))
    rule = "\n        ".join(f"if self.model.case == {case}: {line}" for case, line in enumerate(FAILING))
    module = load(path := written(run_dir.with_name("dish.py"), rule=rule))
    assert "in_two_forms" in lang.translate(module.Dish).cpp
    first_line = MODEL[: MODEL.index("{rule}")].count("\n") + 1
    run(Scenario(path, 9, "case=99"), run_dir)
    for case, (line, said) in enumerate(FAILING.items()):
        errors = run(Scenario(path, 9, f"case={case}"), run_dir, "--overwrite", code=1).errors
        assert re.search(rf"\(Cell\) threw: dish\.py:{first_line + case}: {re.escape(said)}", errors), line
        with pytest.raises(
            (ArithmeticError, AssertionError, AttributeError, LookupError, TypeError, ValueError)
        ):
            lang.interpret(module.Dish, seed=1, steps=9, parameters={"case": case})
