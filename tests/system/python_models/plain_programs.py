"""Functions that plain Python can call with nothing of halosim imported, and a model that calls the same."""

import json
import random
import re
import subprocess
import sys

from halosim import lang
from python_models.digests import load
from python_models.grammar import sections

FORMS = sections("objects.txt", "\n")
ARGUMENTS = {"i": 1, "j": 0, "x": 0.3, "big": 2**62 + 5}
# An int of 64 bits is compared whole, and not as the float that is nearest to it.
BY_PYTHON = f"""import json, sys, warnings, probes
def result(probe):
    try:
        found = probe(**{ARGUMENTS})
        return [repr(float(found)), int(found) % 2**32 if abs(float(found)) < 2**62 else 0]
    except Exception:
        return None
warnings.simplefilter("ignore")
print(json.dumps([result(each) for each in probes.ALL]))
assert "halosim" not in sys.modules
"""
MODEL = """from halosim.lang import *
class Result(Record):
    number: int
    real: float
    low_bits: int
class Chosen(Record):
    number: int
class Dot(Agent):
    {fields}
    def step(self):
        for chosen in self.model.chosen:
            for number, probe in self.model.probes:
                if number == chosen.number:
                    found = probe({arguments})
                    low_bits = int(found) % 2**32 if abs(float(found)) < 2.0**62 else 0
                    self.record(self.model.results, Result(number, found, low_bits))
class Probes(Model):
    kinds, probes = [Dot], []
    chosen: list[Chosen] = parameter([])
    def setup(self, world):
        world.size, self.results = (4, 4, 4), world.table(Result, "results")
    def populate(self, plot):
        plot.add(Dot(), plot.random_position())
""".format(
    fields="; ".join(f"{name}: {type(value).__name__} = {value}" for name, value in ARGUMENTS.items()),
    arguments=", ".join(f"self.{name}" for name in ARGUMENTS),
)


def random_forms(seed, count):
    """Nothing is left out: many are refused, or raise."""
    dice = random.Random(seed)

    def number(levels):
        forms = [form for form in FORMS["NUMBERS"] if ("$" in form) == (dice.random() < levels / 2)]
        form = dice.choice([each for each in forms if levels or "$" not in each])
        return re.sub(r"\$", lambda _: number(levels - 1), form)

    return [f"return {number(dice.choice((2, 2, 3)))}" for _ in range(count)]


class Probes:
    def __init__(self, forms, folder):
        self.forms, self.folder = forms, folder
        bodies = (form.replace(";; ", "\n    ") for form in forms)
        functions = [f"@ALL.append\ndef probe({', '.join(ARGUMENTS)}):\n    {body}" for body in bodies]
        self.text = "\n".join([*FORMS["CONSTANTS"], "ALL = []", *functions, ""])
        (folder / "probes.py").write_text(self.text)
        (folder / "model.py").write_text(MODEL)
        self.functions, self.model = load(folder / "probes.py").ALL, load(folder / "model.py").Probes

    def by_python(self):
        return json.loads(subprocess.check_output([sys.executable, "-Bc", BY_PYTHON], cwd=self.folder))

    def translated(self, numbers):
        self.model.probes = [(number, self.functions[number]) for number in numbers]
        return lang.translate(self.model).cpp

    def refusal(self, number):
        try:
            self.translated([number])
        except lang.ModelError as error:
            return str(error)
        return None

    def named_in(self, error):
        """The function in which a run has failed."""
        line = int(re.search(r"probes\.py:(\d+)", error)[1])
        return "\n".join(self.text.split("\n")[:line]).count("@ALL.append") - 1
