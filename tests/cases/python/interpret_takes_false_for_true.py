"""`interpret` takes the text "false", as a parameter or in a table's column, for True, where a run with
the same `parameters` takes it for False.

Promise: python.md, "Finding mistakes": `interpret` does the same as a run, from a script, and takes
DataFrames; P104
"""

import runpy

from _common import CONTROL, WORLD, Bug, main, write

SOURCE = f"""
from halosim.lang import *
class Dose(Record):
    is_given: bool
class Dot(Agent):
    is_treated: bool
    doses: int
    def step(self):
        self.is_treated = self.model.treats
        self.doses = sum(dose.is_given for dose in self.model.course)
class Probe(Model):
    kinds = [Dot]
    treats: bool = parameter(True)
    course: list[Dose] = parameter([])
    def setup(self, world):
        world.size = (4, 4, 4)
{WORLD}"""


def case():
    import pandas as pd

    import halosim
    from halosim.lang import interpret

    model, (yes, no) = (
        runpy.run_path(write("model.py", SOURCE))["Probe"],
        (True, False) if CONTROL else ("true", "false"),
    )
    parameters = {"treats": no, "course": pd.DataFrame({"is_given": [yes, no, no]})}
    dots = halosim.run(model, seed=1, steps=1, parameters=parameters, threads=1).agents("Dot")
    try:
        dot = interpret(model, seed=1, steps=1, parameters=parameters).agents[0].fields
    except (TypeError, ValueError):
        if CONTROL:
            raise
        return "interpret refuses the text"
    if (ran := (bool(dots.is_treated.iloc[0]), int(dots.doses.iloc[0]))) != (dot.is_treated, dot.doses):
        raise Bug(f"treated and doses are {ran} in the run, and {dot.is_treated, dot.doses} under CPython")
    return "both agree"


main(case)
