"""A constant's own comparison is accepted, but is not called for None, and its result is taken for a bool
of Python's. So the model computes another number, with exit code 0.

Promise: P104, "A model in Python has the bits that CPython gives it, or it is refused, or its run fails";
python.md refuses "the operators of a constant's own class"
"""

from _common import CONTROL, compare_with_plain_python, main

START = f"""
from dataclasses import dataclass
import numpy as np

@dataclass
class Limit:
    value: object
    def {"equals" if CONTROL else "__eq__"}(self, other):
        return self.value == other
    def __gt__(self, other):
        return {"self.value > other.value" if CONTROL else "self.value - other.value"}

@dataclass(order=True)
class Dose:
    level: float

LEVELS = np.array([1.0, 2.0]){".tolist()" * CONTROL}
UNSET, LOW, HIGH = Limit(None), Dose(LEVELS[0]), Dose(LEVELS[1])
ONE, THREE = Limit(1.0), Limit(3.0)
def probe(i, j, x):
"""
BODIES = {
    "its own __eq__, with None": "return 5.0 if UNSET == None else x",
    "its own __gt__, which gives a number": "return (THREE > ONE) * x",
    "ordered dataclasses of NumPy's numbers": "return (LOW < HIGH) + (LOW < HIGH)",
}

main(lambda: compare_with_plain_python({name: f"{START}    {body}\n" for name, body in BODIES.items()}))
