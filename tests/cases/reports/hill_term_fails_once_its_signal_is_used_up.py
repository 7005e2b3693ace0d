"""A signal with a lower bound of 0 is used up at a steady rate, and switches a protein on by 1 / (1 + K / x).
In Python the run fails in the step in which the signal runs out.

Promise: docs/cells.md: "A variable stops short of a 0 at which the rates are NaN, as those of
1 / (1 + K / x) are in Python", and it "stays on a bound for as long as its rate leads outwards".
"""

from _common import CONTROL, ONE_CELL, bug, no_case, ok, run, write

ACTIVATION = "signal / (0.5 + signal)" if CONTROL else "1 / (1 + 0.5 / signal)"
source = write(
    "model.py",
    f"""
from halosim.lang import Agent, Model, integrate


class Cell(Agent):
    signal: float = 1.0
    protein: float = 0.0

    def step(self):
        def rates(levels):
            signal, protein = levels
            return -0.3, {ACTIVATION} - protein

        bounds = [(0, None), (0, None)]
        self.signal, self.protein = integrate((self.signal, self.protein), 1.0, rates, bounds=bounds)
        self.observe(self.model.result, self.protein)

{ONE_CELL}""",
)
result = run(source, 5)
if result.code == 1 and "integrate" in result.error:
    bug(f"the run gave {result}")
if result.code != 0:
    no_case(f"the run gave {result}")
got = result.observables["result"][-1]
(ok if abs(got / 0.0534957 - 1) < 1e-3 else bug)(f"the protein is {got!r} after 5 steps; it should be 0.0535")
